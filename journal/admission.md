# One admission mechanism

## Problem

The RPC server had five memory limits, and the HTTP server and the store had their own. None bounded delay, so a server that fell behind
served requests that nobody awaited any more. Memory went to whoever asked first: 50 slow uploaders delayed another client's PUT of 100 KiB
by 27 s. The simulator ran none of this. [The wire protocol](../docs/wire-protocol.md#admission) has the present rules.

## Deadlines

| Option | Verdict |
|---|---|
| A wall-clock deadline | A client with a wrong clock would never be served |
| A timeout that starts when the server reads the request | The wait that matters is before that, in the socket |
| **The client's monotonic time, against the smallest difference seen** | Chosen. It can only underestimate the age, unless the client's clock stops; the client detects that and reconnects |

## Shedding

A request's age alone is the wrong signal: on a slow link it is high, and refusing a request that has crossed the link frees nothing. So the
loop's own delay turns shedding on, and the age selects the victims. Shedding whatever is read late in an iteration was rejected, since the same
sockets would always be last.

The test: 48 bare transports, without the Java client's congestion windows, offer 30,000 requests a second with a timeout of 1 s. The handler
spins for 100 µs, and a closed loop made 9,400 a second. Goodput is from 8 to 11 s after a cold start, on an 8-vCPU AMD EPYC guest. The first three
rows alternated, and the last ran afterwards.

| Server | Goodput a second |
|---|---|
| Before | 171; 0; 0 |
| Deadlines | 0; 0; 0 |
| Deadlines and shedding | 0; 0; 0 |
| **... and a new connection's first requests do not count as fresh** | 10,451; 8,397; 10,501, with a p99 of 0.85 to 0.88 s |

The first design passed its simulated tests and gained nothing here. Clients replace a silent connection, and a new connection has no reference
for the clock. Its whole backlog was read at once, each request set a new minimum, and so all had the age 0 and were served. That kept the server silent
for the next connections. Responses leave once in each iteration of about 0.6 s, which explains the spread and the figures above the peak.

## Memory

Decided by reasoning, and checked by `MemoryBudgetTest`, `AdmissionTest` and `RpcOverloadTest`.

- **A share of the free memory, not 1/N.** It needs no count of active clients, and always leaves room for a smaller request.
- **The smallest holder is served first, with aging.** FIFO lets one waiter block all. Without aging, small reservations starve a large one.
- **A large frame is reserved as a whole.** Charging bytes as they arrive lets 1,000 half-received frames fill the budget, and none can finish.
- **Slow writers wait in the kernel.** A whole-frame reservation lasts 32 s at 32 KiB/s, so 80 such clients would block all uploads. When memory is
  scarce, `SO_RCVLOWAT` keeps a frame in the socket until it is there. The kernel's `tcp_mem` bounds that memory.
- **Slow readers get a quarter.** Their responses cannot be left in the kernel. They are demoted, and disconnected only when others need the memory.

One run of `bench overload slow --protocol native` completed all 1,000 slow transfers, with a small GET p99 of 2.7 ms against 1.0 without them, and a PUT
p99 of 7.7 against 3.6.

## Cost

Two servers that answer 4 KiB reads from memory shared one CPU at the same time, since consecutive runs differed threefold on these machines.

| Server CPU per read, µs | Four pairs |
|---|---|
| Before | 4.34; 6.54; 5.28; 4.91 |
| With admission | 4.81; 7.14; 5.66; 5.08 |

That is 0.2 to 0.6 µs, or about 3% of a real operation's 13 µs. A profile attributes only 2 to 3% of this server's time to admission, and 75% to the
socket write; the rest of the difference is unexplained. These runs already read the clock once for each batch.

## Left

- Slow readers that keep reconnecting start each time as fast ones, and can then delay other large reads. Small requests are not affected.
- The delay that turns shedding on is the loop's. A slow disk shows only as memory in use, and as expired deadlines in the store's queues.

## The rules in release 0.2.0

A server decides on a request from its first 21 bytes.

| Class | Past its deadline | While the server sheds load | Beyond its share of memory |
|---|---|---|---|
| Control | Served | Served | Served, up to 64 KiB in progress on a connection |
| Query, write | `EXPIRED` | `OVERLOADED` | `OVERLOADED` |
| Transfer of up to 66 KiB | `EXPIRED` | Served | `OVERLOADED` |
| Request for a larger response | `EXPIRED` | Served | Waits while later requests pass it; `OVERLOADED` after half of its remaining time |
| Frame above 66 KiB | `EXPIRED`, unless it is control | Served | Waits, and its connection is not read |

**Deadlines.** Clocks need not agree. The server takes the smallest difference between its clock and the request's that it has seen on
the connection, and counts any excess as the request's age. A caller sees `EXPIRED` as `TIMEOUT`. If it arrives before the deadline,
the client's clock has stopped or run slow, and the client replaces the connection.

**Shedding** begins when input has waited over 200 ms for the server's loop throughout 500 ms. It refuses requests that are older than
200 ms or among a new connection's first, except one for each 100 ms on a connection, so that a quiet client loses none.

**Memory.** An RPC server has a budget of 128 MiB. A request in progress counts as its own size, 2 KiB and the expected size of its
response (16 KiB for `ReadInline`). A response counts until the kernel has taken it. Each connection has separate accounts for control
requests, queries, small writes and large transfers. An account may hold half of the memory that is free for it, so N busy accounts get
1/(N+2) each, and a client that needs less is served at once.

| Accounts | May use |
|---|---|
| Small requests | All of the budget, and a quarter is theirs alone |
| Large transfers | Five eighths |
| Large transfers of slow clients, which need more than 1 to 2 s for a frame or for 1 MiB of responses | A quarter |

While anything waits for memory or a slow client holds some, a large frame of a bulk lane stays in the kernel's socket buffer until it
has arrived. Slow writers then take none of the budget.
