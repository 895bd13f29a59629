# The first operations of a new JVM timed out on a very busy CPU

**Found by** a model-run check of whether the present client still has the [fault of release 0.2.0](first-operation-times-out.md). It has, with less work inside the timeout.

**Symptom.** A new JVM builds a client with TLS, and then shares one CPU with busy loops. Its first writes fail as `UNAVAILABLE`, although the cluster is healthy and idle. Repeating them is safe. Each line is one run.

| Busy loops | JVM | First three writes |
|---|---|---|
| 0 | New | Saved after 0.14, 0.04 and 0.03 s |
| 6 | New | Failed after 6.1 and 5.2 s; saved after 1.8 s |
| 8 | New | Failed after 7.3, 5.5 and 6.0 s |
| 8 | Has used and closed another client | Saved after 1.4, 0.1 and 0.2 s |

**Cause.** The last line opens the same connections, so the time goes to the JVM's one-time work, which counted toward the operation's 5 s. By the times of class loading, in one run of 9.3 s:

| Work | Seconds |
|---|---|
| The tables of the curve P-256, for the first check of a certificate's signature | 4.2 |
| Loading the certificate validator | 1.1 |
| Loading Netty's channels and TLS handler | 1.3 |
| Linking the lambdas of the map and of a write, and the write itself | 2.7 |

**Fix.** Each row adds to the one above, with 8 busy loops.

| Client | First write |
|---|---|
| Before | Failed; the second was saved after 9.3 s in all |
| Loading the credentials validates the CA's own certificate (`CertificateWarmUp`), and `build` creates a socket and a ClientHello in memory | Saved after 4.1 s; failed after 5.4 s |
| **Without that socket; until a JVM's first result, the time in which the client's thread is busy extends the timeout** (`StartupDelayMeter`) | Saved after 5.3 s |

What remained in the second row was spread over a hundred lambdas, so no warm-up short of a real operation could cover it, and a slower CPU would fail again. The last row does not depend
on the CPU's speed. A thread that waits for silent seeds is idle, so those still fail an operation after its timeout. The certificate needs its own remedy, since a worker thread checks it.

**Cost.** The first operations of a JVM on a starved CPU can last longer than their timeout. They did before, and failed.

**Rejected.** A `build` that connects would block or fail while the cluster is down. A timeout that starts after the first handshake would not bound an operation whose seeds are silent.

**Tests.** `StartupDelayMeterTest`, and `bin/reproduce first-client-operation-times-out`.
