# fsspec did not walk links to directories

- **Found by** an independent model-run test of the Python client.
- **Symptom.** `glob` and `find` gave 1 of a data set's 3 partitions without an error, since the others were links within the tree.
- **Cause.** `ls` gave each link to a directory the type `link`, so that a walk could not cycle.
- **Fix.** Such a link is a directory, unless its target is already on the listed path. Paths are compared, and not digests, since equal directories are no cycle.
- **Test.** `test_walk_follows_links_to_directories`.
