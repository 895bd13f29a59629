# Goodput stays low after a restart near the peak rate (open)

**Found by** the benchmark of release 0.2.0; [restart-overload.md](../restart-overload.md) has its runs and the remedies that were tried.

**Symptom.** From 30 to 70 s after a restart of all servers at 90% of their warm peak, under 80% of the offered operations succeed in time.

**Cause.** Not established. Cold servers have less capacity than the offered rate, and the compiler competes with the overload.

**Failed attempt.** Clients no longer repeat reads and map fetches whose answers are on their way, which was a suspected cause. One run after that, scaled to
50,000 operations a second on a machine with a load average of 145, had 74%. It was not compared with the old code.

**Second failed attempt.** The guess was that `CompilerPriority` lowers C2 before a cold node is compiled. The script was reduced to 3 nodes and 3 members on 2 CPUs of a busy machine, at
60,000 operations a second. The warm peak was not measured, and may be below that rate. The share was 40%, and 32% with the C2 threads reset to normal priority every second from outside (one run each).
Both were still rising 80 s after the kill. With 8 nodes on those CPUs, the script did not finish its set-up; in the cluster's last 20 s of that run, the compilers took about 40% of its CPU time.

**Later.** Eager compilation was most of the cause, and [now costs about a quarter](../cold-start.md). One run after that, on a quiet machine, had 76%. Its generator fell 5 s behind, and with TLS that machine's warm peak was 450,000 ops/s against the script's 440,000.

With the [next compilation policy](../compilation-policy.md), two runs on a quiet machine had 80% and 92%. The first is at the limit, so the fault stays open.

Three runs of be0a8b58 on 6 CPUs of a busy machine had 65%, 71% and 82%, with generators that fell 1.6 to 5 s behind. There `restart-under-load` needed 35, 31 and 41 s for 90% goodput, at 146,000, 161,000 and 214,000 ops/s.
The servers were ready only after 21 to 24 s, so the start alone exceeds the target of 20 s. By then a node had used about 6 s of CPU time and a member 4.7 s, of which the compilers had about 45%.

**Test.** `bin/reproduce restart-near-peak`, which is expected to fail. Its rate suits one machine, so it may pass on another. It uses CPUs 14 to 19 unless `SERVER_CPUS` and `GENERATOR_CPUS` are set.
