# A quota refused checks and duplicates during a drain

**Found by** an independent model-run record of client requests.

**Symptom.** After two nodes were drained at once, 21 of 128 saved blobs were reported missing, and their writes got 507.

**Cause.** Two joining members refused by their own indexes, also for the write that completes a check.

**Fix.** That of [quota-refuses-duplicate-after-crash](quota-refuses-duplicate-after-crash.md).

**Test.** The same unit test, and `bin/reproduce quota-refuses-renewal-during-drain`.
