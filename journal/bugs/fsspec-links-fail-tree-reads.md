# A link failed fsspec's recursive `get` and its mapper

- **Found by** an independent model-run test of the Python client.
- **Symptom.** `get` raised `FileNotFoundError` after a partial download, and a mapper listed a key that it could not read.
- **Cause.** fsspec's `find` takes each entry that is no directory for a file.
- **Fix.** `find` omits the entries of the type `link`. Since [links to directories](fsspec-omits-linked-directories.md) are walked, those have no target in the tree or close a cycle.
- **Test.** `test_walk_follows_links_to_directories`.
