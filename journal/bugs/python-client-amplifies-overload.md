# Python turned a shed batch into 256 requests

- **Found by** an independent model-run review, by reading.
- **Symptom.** Any 503 marked a node as failed for all blobs, and a batch without an unmarked replica became one HTTP request for each blob.
- **Cause.** One kind of failure for silent and for refusing nodes, and no delay after `OVERLOADED`.
- **Fix.** A refusing node stays usable. After two failed attempts, one blob of the batch waits over HTTP, and the rest is a batch again. That share grows fourfold only after failures other than an overload, in case gRPC alone is broken.
  A shed request waits for `Retry-After`, with jitter.
- **Test.** `test_failed_batch_stays_a_batch`.
