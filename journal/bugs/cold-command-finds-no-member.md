# On starved CPUs, the command line found no member of a healthy ledger

**Found by** the Python tests, in 7 runs at once on 6 CPUs.

**Symptom.** In 1 of 20 runs, `locate` ended with "no ledger member answers".

**Cause.** A new JVM needed more than the connect timeout of 2 s for its first TLS handshakes, and one round of three members outlasts the 5 s of retries.

**Fix.** A first round with a connect timeout is always followed by another.

**Rejected.** Repeating the command in the tests hid the fault.

**Test.** `AdminClientTest.repeatsAFirstRoundThatCouldNotConnectInTime`.
