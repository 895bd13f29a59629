# Large transfers timed out while other JVMs started

- **Found by** `large.json` over gRPC, scaled to 5 nodes, 500 blobs and 120 operations a second on 3 CPUs.
- **Symptom.** 38 operations missed their deadlines in the 5 s in which two added nodes started on the same CPUs. The worst p99 of small GETs was 4.6 s.
- **Causes.** All gRPC calls ran on the bulk loops, at nice 10. Those yield every 200 µs, and Linux 7.3 charges a yield the rest of the time slice, scaled by the thread's weight.
  Beside two busy threads on one CPU, a test program at nice 10 got 5.1% of it without yields and **0.43%** with them; a yield took 52 ms. [bulk-transfers](../bulk-transfers.md) had measured half the share.
- **Fix.** Small calls run [on the request loops](../grpc-transport.md). After a yield of over 20 ms, a thread does not yield for 9 times as long. A node loads its gRPC classes at normal priority.
- **Cost.** While such threads saturate the CPUs, a small request can again wait for a scheduler tick behind a transfer.
- **Tests.** `YieldPacerTest`, and `GrpcServerTest.passesEveryMessageToTheLoopOfItsCall`.

| One run each | Failed | Worst p99 of small GETs; PUTs (ms) | p99 of large GETs (ms) |
|---|---|---|---|
| Before | 38 | 4,555; 3,555 | 3,916 |
| Small calls on the request loops | 5, all large | 447; 132 | 3,670 |
| Also with the pauses; two runs beside builds on the same CPUs | 19; 25, all large | 455, 840; 291, 463 | 3,539; 3,359 |

**So the scaled workload still fails, and the pauses show no gain in it**: their evidence is the test program alone. Even the full share of nice 10 is too little beside starting JVMs on 3 CPUs.

The whole `large.json` over gRPC with TLS, in memory on 12 CPUs of an idle Zen 3 guest, had no failed or wrong operation in one run. It missed its latency limits: the p99 of small GETs was 235 ms in the window of the add, and 8 to 32 ms
in the others, with a generator that was itself 9 to 26 ms late.
