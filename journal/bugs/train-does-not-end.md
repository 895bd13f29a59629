# `epochstore train` did not end on a busy machine

**Found by** a model-run check of the manual, which gave up after 2 to 4 minutes at load averages of 60 to 130.

**Result.** It is slow there, and does not hang. On 3 CPUs that two other clusters kept saturated, one run got 1.5 cores and ended with a cache after 4 min 11 s.
By reading, each step fails after a timeout of 3 minutes, and the training's threads are daemons, so a failure ends the process too.

**Change.** None. A lighter load would give a cache without the rare branches, which is the purpose of the training, and servers run correctly without a cache.

**Later.** On 32 CPUs at a load average of 50 to 80, one run had not ended after 7 minutes and 2,000 CPU seconds, against 60 s and 285 on a quiet machine. Its open loop offers 3,300 operations a second for each CPU
that it may use, also if other work has them. The tests therefore use [a training without that load](../test-runner.md).

**Fix.** The training now has [a fixed number of operations](../cold-start.md#the-training), few of them in progress at a time.
