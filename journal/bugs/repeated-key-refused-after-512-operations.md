# An accepted operation's key got 409 after 512 other operations

**Found by** an independent model-run test of the admin API.

**Symptom.** The repeat of an accepted request got `IDEMPOTENCY_KEY_REUSED` as its final result, which tells a client to try again with a new key.

**Cause.** The ledger keeps 4,096 results, but each named only an operation's ID, and it keeps 512 finished and 256 refused operations.

**Fix.** From version 5, dropping an operation copies its final state into the results that name it, with only its first blocker. The repeated request supplies the digests.

**Rejected.** Keeping the whole operations: each can have thousands of digests, and the list of operations would grow tenfold.

**Test.** `OperationTest.repeatedKeyGetsItsOperationAfterTheListHasDroppedIt`.
