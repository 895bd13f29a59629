# The start of a server

[compilation-policy](compilation-policy.md) has since replaced the eager compilation and the thresholds of this entry.

## Problem

After a restart of all servers under load, goodput was 2% for 20 s. [Eager compilation](warm-up.md) caused most of that, but halves the first drain's spike.
The training took 2 minutes on 32 idle cores, [did not end](bugs/train-does-not-end.md) on busy ones, and left up to 17 GB behind when it was killed.

## What the JVM does

From `compilationPolicy.cpp` of JDK 25, and a profile of one node's start:

- Eager compilation queues every method that the training compiled. The compiler scans the whole queue for each next method, which took 40% of C1's time with 7,000 of them.
- A queue multiplies the thresholds of untrained methods by a fifth of its length. The cache has no profile of hidden classes, so the generated codecs stayed interpreted until the queue was empty.
- A method that reached C2 in the training goes there after 2,048 calls. A start makes that many in the JDK's class generator, so C2 used 1.5 to 2.2 s before any request.
- The old training ran nodes, members and clients in one JVM, so each server compiled the methods of all three.
- Nothing but a test API can start or pause eager compilation later.

So on busy CPUs the roofline is the CPU time of all starts and compilations: 11 servers on 3 CPUs have 5.4 s each in 20 s, their load included. A node took 10.5 s and a member 11.3 s, without any load.

## The training

It now starts a local cluster with TLS, restarts one node and two members with `-XX:AOTMode=record`, and keeps the member that wins the failover. Each step runs beside one round of a fixed number of operations,
with few in progress, so a busy machine takes longer for the same work. A second process deletes the cluster when its pipe closes, which covers SIGKILL.

| On 4 CPUs of a busy machine, one run each | Seconds | CPU seconds | Data |
|---|---|---|---|
| Before, whose rate followed the number of CPUs | 45 | 119 | Unbounded |
| Processes, with one load throughout, and a third cache for the generator | 103 | 329 | 643 MB |
| Rounds with half the operations, and no third cache. The lasting load had starved the maintenance's verification | 89 | 288 | |
| **The same, compiling less** | 63; 71 | 206; 234 | |

So it is longer on few CPUs. The tests' caches cost 136 CPU seconds instead of 30. The generator uses the nodes' classes without their profiles.

## A restart under load

4 nodes and 3 members on 2 CPUs of a busy machine, with TLS, at 100,000 ops/s. One run each; the seconds count from the restart.

| Variant | Ready | 90% from | A node's C1; C2 (s) | A member's |
|---|---|---|---|---|
| Own caches, not eager | 19.6 | 25 | 1.4; 3.3 | 1.2; 2.0 |
| ... trained methods go to C2 after 16,384 calls | 18.9 | 25 | 1.6; 2.7 | 1.4; 1.2 |
| ... eager, with `Tier3LoadFeedback` | 21.5 | Over 30 | Over 3.1; 1.9 | Over 3.0; 1.4 |
| Only C1, not eager, as a floor | 13.7 | 19 | 1.0; 0 | 1.0; 0 |
| The training compiles from 1,000 calls; C2's thresholds are tripled, and a member's 12 times as high; not eager | 18.0 | 19 | 1.5; 2.6 | 1.3; under 0.3 |
| **... and the nodes are eager** | 18.4 | 22 | 2.6; 2.6 | 1.4; under 0.3 |

Eager compilation now costs a node 1.1 s instead of 4. Separate caches alone gained little: a node still compiled 8,500 methods, since most are the JDK's and Netty's. The training also excludes the
packages that only a start uses, which was not timed alone. Nodes listen after 6 to 8 s, and the rest of the time to ready is the members' election on saturated CPUs, hence their later C2.

`bin/reproduce restart-under-load --rate 100000`, with 11 servers on 3 of those CPUs, was ready after 20 s and at 90% from 33 s on, in one run. Its generator had one CPU, and fell 5 s behind.

`CompilerPriority` used to lower C2 after 4 s of CPU time, whatever its queue. It now lowers it once the thread is mostly idle, and raises it after 3 s of backlog. `schedstat` shows both without a safepoint.
That was not timed alone.

On a 32-vCPU AMD EPYC guest that ran two other clusters on its other CPUs, the campaign measured a warm peak of 450,000 ops/s on 3 CPUs. At 300,000, the servers were ready 19 s after the restart, and
goodput stayed at 90% from 27 s on (one run). So the target of 20 s is met from ready, and missed from the restart. The build and the training together took 74 s there.

| CPU seconds until ready | C1 | C2 | Main thread | Rest |
|---|---|---|---|---|
| Each of 8 nodes | 1.9 | 1.3 | 0.8 | 1.5 |
| Each of 3 members | 1.2 | Under 0.2 | 0.8 | 1.5 |

That is 55 s for 3 CPUs, so the starts alone fill the 19 s. Over half is compilation, which JDK 25 cannot cache.

## A preload over HTTPS

With the smaller start, `bench micro mix --tls --protocol http` still failed its preload on 4 CPUs. The cause was in the generator: it opened 2,048 connections to new JVMs at once, and replaced each after 0.4 s.
An HTTP preload now starts with 8 requests for each instance, and adds more only while they are prompt. Two of two such starts then succeeded, and so did the HTTPS starts with 1 MiB and 4 KiB blobs on the 32-vCPU guest.

## Left

- A node registers as soon as it can, with about 2 s of C1's queue ahead of it. After a restart of all servers, waiting would only add to the outage; for a single node it was not built.
- The first drain still discards optimized code: 5 to 9 methods in 3 s on each node, mostly at type checks of lambdas and generated codecs, of which the cache has no profile.
