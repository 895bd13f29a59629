# An overload that outlasts its cause

## Problem

This is **open**. Near the peak rate, an open loop of native clients can stay overloaded long after a fault has ended. No answer was
wrong and no blob was lost in any of these runs.

| Where | Fault | Effect |
|---|---|---|
| 8 storage machines, `churn.json`'s mix at 300,000 of 400,000 ops/s | One node loses power for 2 s | 0.5% of the operations still fail 40 s later, all on one of four generator machines |
| The same | All nodes lose power for 1 s | Goodput is 46% after 20 s and 89% after 85 s. The generators' CPUs are saturated, and they make 10 write retries for each PUT |
| One machine, `churn.json` at 450,000 ops/s | The disk falls below the offered writes for seconds | In two of six runs the generator fell 5 s behind, and reads failed too |

## What is known

- An operation that stalls gets about 30 ticks in its 5 s, each with a timer and possibly a retry. In a profile of a stalled client,
  ticks and their timer queue took more than starting operations did.
- A connection queues up to 32 MiB, which on a slow link is longer than a request's timeout. A write that times out there is sent
  again behind itself.
- Small reads, small writes and map requests share a connection, so reads wait when a node stops reading it because of its writes.

Which of these sustains the first case was not established. It may also have been that machine's links.

## Tried

Commit `e002838` spaces the ticks once a client has over 1,024 operations, so that it runs about 20,000 a second. The test was
`churn.json`'s mix at 260,000 ops/s from 3 instances, with all 8 nodes paused for 3 s, on one machine.

| Pair of runs | Failed operations, with the change | Without |
|---|---|---|
| Quiet host | 38,000; back to normal 8 s after the pause | 376,000; 14 s |
| The host took a third of the CPU time | 55,000 | 1,571,000 |
| The same | 817,000 | 626,000 |

An earlier pair, in which other work began during the run with the change, had 3.5 million against 159,000. On a quiet host the
unchanged client also recovered by itself, so this test does not reproduce the lasting failures. The commit was reverted until it
has been tried on separate machines. A shorter queue, and a connection of their own for writes, are untried.
