# A range that covered the blob had unverified bytes

- **Found by** an independent model-run test of the Python client.
- **Symptom.** Without TLS and with one copy whose damage kept its CRC32C, `get_range(digest, 0, size)` returned wrong bytes in 8 of 18 calls.
- **Cause.** The gateway took such a range for a whole download, which only withholds the last chunk after a mismatch. Python kept the earlier chunks, and fetched the rest from another node.
- **Fix.** The replicas verify each chunk of any request with a `Range` (`ChunkSink.needsVerifiedChunks`). For nodes of 0.4.0, Python hashes a range that covers the blob.
  After any mismatch it starts again with two ranges, of which neither covers the blob, so that a node of either release takes each chunk from an intact copy.
- **Cost.** `Range: bytes=0-` now costs what any other range costs: for a copy without tags, the replica first reads the blob once.
- **Test.** `ChecksumCollisionTest.rangeThatCoversTheBlobGetsOnlyVerifiedChunks` and `test_wrong_content_is_read_again`.
