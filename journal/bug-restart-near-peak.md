# Goodput stays low after a restart near the peak rate (open)

**Found by** the benchmark of release 0.2.0; [restart-overload.md](restart-overload.md) has its runs and the remedies that were tried.

**Symptom.** From 30 to 70 s after a restart of all servers at 90% of their warm peak, under 80% of the offered operations succeed in time.

**Cause.** Not established. Cold servers have less capacity than the offered rate, and the compiler competes with the overload.

**Failed attempt.** Clients no longer repeat reads and map fetches whose answers are on their way, which was a suspected cause. One run after that, scaled to
50,000 operations a second on a machine with a load average of 145, had 74%. It was not compared with the old code.

**Test.** `bin/reproduce restart-near-peak`, which is expected to fail. Its rate suits one machine, so it may pass on another.
