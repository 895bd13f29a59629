# A node stayed DOWN after a freeze that stopped its clock

**Found by** an independent model-run test of [the dating of heartbeats](resumed-member-restores-safe-to-stop.md), which caused it. No release had it.

**Symptom.** A node was frozen for 20 s together with its monotonic clock, as a suspended virtual machine is. It served again, but was still `DOWN` a minute later.

**Cause.** The server takes the lost time for the age of every later request on the connection, and forgets 1 ms of it a second. Other requests get `EXPIRED`, on which the client reconnects, but heartbeats never expired.

**Fix.** A member answers a heartbeat with `EXPIRED` if it is 2 s old, or if all of the last 3 s were 1 s old. Nodes of 0.4.0 reconnect on that too. Diagnostics use the same connection.
A connection's first requests have no reference for their age, so such a heartbeat no longer ends a silence: it could have restored "safe to stop" after a crash.

**Rejected,** both without a measurement. One threshold of 2 s: a freeze of 1.9 s would leave the node silent between most heartbeats for minutes. One of 1 s: a member's short pause would make all nodes reconnect at once.

**Cost.** A silent node that returns on a new connection can take one more heartbeat, 0.5 s, to count. A node whose heartbeats really take 1 to 2 s for 3 s reconnects.

**Test.** `DelayedHeartbeatTest`.
