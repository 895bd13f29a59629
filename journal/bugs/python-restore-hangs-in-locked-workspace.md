# Python's `get_tree` hung in a locked directory

- **Found by** an independent model-run test of the Python client.
- **Symptom.** Under `flock WORKSPACE python job.py` it never returned.
- **Cause.** It took a blocking `flock` on the user's directory, to protect its temporary files from other restores.
- **Fix.** The temporary files have the Java client's names and locks, so each kind of restore deletes what the other has abandoned. The locks are those of open file descriptions, which also exclude another thread of the process.
  A file that is written at once takes no lock, and is written again if another restore has deleted it.
- **Test.** `test_restore_ignores_a_lock_on_its_directory`, `test_restores_share_temporary_files` and `test_concurrent_restores_to_one_directory`.
