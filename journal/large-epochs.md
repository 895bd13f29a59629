# What a large epoch costs a client

## Problem

On 240 machines, the worst windows of `fleet.json` were those of its largest epochs: a drain, a maintenance and a resume, each of about 2,400 partitions ([fleet-runs](fleet-runs.md)). The GET p99 rose from
about 50 ms to 380, 590 and 720, while the control's stayed below 100. The nodes' loops ran at most an eighth more then. The generators' loops ran 9 ms more for each client and epoch, and were up to 1.7 s late, since 20 clients
share a loop. A client in its own process stalls for those 9 ms.

## Changes

`LargeEpochStudy`, in the tests of `core`, applies such epochs to 40 maps of 250 nodes and 16,384 partitions, with the generator's JVM options. The figures are a client's CPU time in the last two epochs that add substitutes,
in two alternating runs on a busy Intel Xeon guest.

| | A delta, ms | It allocates, MiB | The first map, ms |
|---|---|---|---|
| Before | 5.8; 6.2; 8.3; 6.8 | 3.5 | 18; 21 |
| The validation builds no list or set, and looks nodes up in a hash table | 3.4; 4.0; 4.2; 4.5 | 1.4 | 7.3; 7.8 |
| **Also, the copy and the comparison of the assignments cast none** | 2.1; 2.6; 2.8; 2.8 | 1.4 to 1.6 | 6.5; 7.6 |

A cast reads the object's header, so both had loaded all 16,384 assignments from memory, however few had changed. A fifth of the second row's samples were in zlib, and about a third in the decoder.

| Not kept | Reason |
|---|---|
| A shortcut in the codec for lists of up to one element | Within the noise |
| Generational Shenandoah in the generator, whose collector used 1.4 s in those windows | A delta took 3.9 to 4.3 ms instead of 3.4, and nothing on one machine shows the gain |
| One decoded map for all clients of a JVM | It would help only the benchmark, whose clients stand for separate processes |
| Keeping assignments encoded until an operation needs one | The validation must decode them anyway |
