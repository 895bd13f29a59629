# One waiting gRPC check kept the memory of all expired ones

**Found by** an independent model-run test of the gateway.

**Symptom.** In an overload of large checks, one with a long deadline waited for up to 67 s, and a quarter of unrelated downloads got 503.

**Cause.** `CheckQueue` dropped cancelled checks only at its head, and served its tail. A live check at the head was never served, and hid all others with their requests.

**Fix.** A check leaves the queue when its call ends. In an overload, the oldest check that has 5 s left goes first, and only otherwise the newest.

**Test.** `CheckQueueTest.checkWithALongDeadlineNeitherStarvesNorHidesCancelledOnes`, and `bin/reproduce expired-checks-block-downloads`.
