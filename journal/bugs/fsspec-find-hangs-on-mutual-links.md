# fsspec took factorial time on directories that link to each other

**Found by** an independent model-run test of the fixes to the tools.

**Symptom.** `glob` did not end in 30 s on 10 such directories. No release had this.

**Cause.** A walk had begun to follow links to directories, and took every path without a cycle.

**Fix.** A walk raises `InvalidTreeError` after 2,000 directories behind two or more links.

**Test.** `test_walk_of_mutual_links_is_refused`, and the case of this name.
