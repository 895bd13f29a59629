# A node that was cut off from the ledger refused reads of its blobs

**Found by** a search of random seeds: seed 11008546 violated `READABLE` at 773cfb31.

**Symptom.** Both holders of a blob were reachable, but 10 epochs behind the clients and without the ledger's majority. They answered a read with `OVERLOADED` for its whole 5 s.
No answer was wrong, but the fifth promise says that such a side serves reads.

**Cause.** A request with a newer epoch waited 1 to 1.25 s for the map, even when every earlier wait had timed out, and held the memory for its response meanwhile. In the seed, each listing reserved
1 MiB, which is the whole of the simulator's small budget, and the next listing was granted the moment that it ended. With the default budget, 2,400 waiting misses fill a connection's account for reads, and
80 waiting listings the pool of large reads.

**Fix.**

- After a wait for an epoch has timed out, nothing waits for that epoch or a later one until the node adopts a map. This covers misses, checks, listings, writes and sync. Waits for the majority check already ended in the same way.
- Transfers that exceed their part of the budget, as a pool's only reservation may, take nothing from the quarter of the small requests.

**Rejected.** A smaller reservation for listings, or a larger budget in the simulator: misses would still fill the account.

**Cost.** A request with a false epoch of exactly the next number makes the node refuse the requests of that epoch, instead of holding them, in the milliseconds until it adopts it. The first 1.25 s of an outage can still shed reads.

**Test.** Two tests of `MinorityReadTest` fail without the fix, one for each part.
