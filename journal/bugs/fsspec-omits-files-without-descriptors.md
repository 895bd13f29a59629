# fsspec omitted directories at the descriptor limit

**Found by** an independent model-run test of the fixes to the tools.

**Symptom.** `find`, `glob` and mappers returned about 20 of 30 files without an error. No release had this.

**Cause.** The client had begun to pass on `EMFILE`, and fsspec takes any `OSError` of `ls` for an absent directory.

**Fix.** A directory's read raises `UnavailableError` instead, and `cat_ranges` returns no such error in place of content.

**Test.** `test_lack_of_descriptors_omits_no_directory`, and the case of this name.
