# fsspec omitted a stored file during an outage

- **Found by** an independent model-run test of the Python client.
- **Symptom.** `cat(paths, on_error="omit")` returned `{}`.
- **Cause.** That of [Zarr's zeros](zarr-reads-zeros-during-outage.md).
- **Fix.** The same.
- **Limit.** The report also saw a false `exists` from `simplecache` and `filecache` of fsspec 2026.9. Those wrappers catch every exception in their own code, which this package does not control.
- **Test.** `test_absent_blob_is_no_absent_key`.
