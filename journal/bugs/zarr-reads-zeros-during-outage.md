# Zarr read zeros during an outage

- **Found by** an independent model-run test of the Python client.
- **Symptom.** Zarr 2 returned `[0, 0, 0, 0]` for a stored array while the nodes were down or a chunk had expired.
- **Cause.** It calls `getitems(on_error="omit")`, and fsspec's inherited `cat` drops every exception in that mode.
- **Fix.** `cat` applies `on_error` only to a path that is no file of the tree, and `cat_ranges` raises the client's errors too.
- **Test.** `test_absent_blob_is_no_absent_key`.
