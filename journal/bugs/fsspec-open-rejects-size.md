# fsspec's `open` refused `size`

- **Found by** an independent model-run test of the Python client.
- **Symptom.** `TypeError` for the argument, which recent releases of fsspec pass themselves.
- **Cause.** It was passed on beside the size from the tree.
- **Fix.** The tree's size replaces it.
- **Test.** `test_open_accepts_a_size`.
