# Python's restore kept the partial file of a killed `get --tree`

**Found by** an independent model-run test of the tools.

**Symptom.** After `get_tree` had completed the workspace, `put --tree` gave another digest.

**Cause.** Each client knew only its own names of temporary files.

**Fix.** Python also deletes the abandoned temporary files of the command line.

**Test.** The case of this name, which CI runs.
