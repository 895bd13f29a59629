# Cancelled gRPC writes made a node refuse small requests

**Found by** an independent model-run test of the gateway.

**Symptom.** Beside 100 cancelled writes a second of 1 byte each, 55% of another client's requests got 503.

**Cause.** Each upload reserved 128 KiB from the memory of small requests, and kept it for 60 s to be resumed. No limit counted writes without a call.

**Fix.** An upload of up to 64 KiB reserves only its size. On a loop for small requests, transfers use the part of the budget that leaves those their quarter. The number of writes without a call is limited on each loop, and the oldest expires first.

**Rejected.** Keeping no small write after its call: ByteStream lets a client send one blob in several calls, and large abandoned writes would still fill the bulk loops.

**Test.** `ResumableWriteTest`, `UploadTest.smallUploadReservesOnlyItsSize`, and `bin/reproduce abandoned-grpc-writes-block-small-requests`.
