# Large reads without copies or a second checksum

## Problem

A 1 MiB read took two round trips. The node read and checksummed the blob before `sendfile`, and the client checksummed it again, copied
it to an array and hashed it. A download that failed its digest tried no other replica. Requests, responses and the store each had their
own rule for who releases a buffer.

## Ownership

A `Payload` is borrowed during a call, and retained by whoever keeps it. Passing ownership was the alternative, but then every handler
that ignores a late or hedged response leaks it. Content of up to 64 KiB stays in an array inside the same type.

## Measurements

Guests had 8 AMD EPYC vCPUs; 3 nodes without TLS shared 2, and the generator had the rest. After 45 s of warm-up, the variants alternated
in one cluster, in runs of 4 s with 32 reads in flight. The client's time includes its SHA-256 and the comparison of the content.

| 1 MiB GET | GET/s | Server CPU (µs) | Client CPU (ms) |
|---|---|---|---|
| All changes | 3,139; 3,274; 3,387 | 543; 501; 484 | 1.58; 1.53; 1.50 |
| ... but copied to an array | 2,884; 3,082; 3,065 | 564; 511; 527 | 1.76; 1.64; 1.63 |
| ... but checksummed by the node | 2,409; 2,650; 2,567 | 786; 708; 722 | 1.72; 1.68; 1.70 |
| ... but in two round trips | 2,950; 3,109; 3,091 | 604; 553; 555 | 1.66; 1.61; 1.61 |
| The old data path, in the next cluster | 3,322; 3,266; 3,154 | 570; 587; 609 | 1.44; 1.43; 1.39 |
| All changes, with the client's socket back on its loop, in a later cluster | 3,694; 3,816; 3,718 | 491; 482; 487 | 1.44; 1.38; 1.43 |

The three changes first gained nothing over the old path, because bulk sockets had moved to threads of their own at the same time. The
node keeps those for the sake of small requests. In a profile after a shorter warm-up, at 585 µs, `sendfile` took 265 and the compilers 130.
The client's target of 1 ms is missed; SHA-256 alone takes 0.7 ms here.

Blobs with a file of their own now use `sendfile` too. For 16 MiB, alternating, that raised GET/s from 125, 138 and 127 to 181, 186 and 179.

The 4 KiB mix first looked slower: 148,000, 134,000 and 95,000 ops/s before, and 130,000, 100,000 and 95,000 after, alternating on a machine whose
speed was falling. Side by side on disjoint CPUs, which were then swapped, an operation cost 20.9, 20.1, 18.3, 15.9, 16.6 and 17.0 µs before,
and 20.6, 18.3, 14.0, 17.5, 16.5 and 12.7 after. That shows no loss; each cluster's last run may have had the machine to itself.

## Who verifies

A failed digest costs the whole download, and a stream cannot take bytes back. So only a download that can start again relies on the
digest alone. For any other, the node sends the checksum from the record's header and the client compares it, which is still one pass
instead of two. A report of damage only starts a verification, since a reader can be wrong.

## One round trip

The client does not know a blob's size. Returning 1 MiB on the connection for small reads would delay those, and asking for every blob on the
bulk connection would too. So the client asks for a chunk only after a second without a small blob. Mixed traffic keeps both round trips.

## Slow links

A client at 32 KiB/s would leave whole chunks unsent in a node's memory for 30 s. A new client therefore starts with 64 KiB in flight. Such
partial reads first allocated their whole record on the node's heap, which was 77% of its allocation beside slow readers.

## No gain, or not built

- **The 4 GiB upload** to memory made 220, 416 and 421 MB/s before and 270, 425 and 363 after, where one core hashes 1,500. The nodes used
  4.4 to 4.8 of the 8 CPUs, probably much of it on pages that the guest had never touched. No remedy was tried, and the target is missed.
- **Its download** made 1,281, 1,434 and 1,410 MB/s before and 1,259, 1,276 and 1,172 after. The client then still had socket threads, and it now
  computes the checksum. That was not measured again.
- **Receiving into aligned buffers** is not built. The Java time of the writers, which includes the copy, is 0.19 ms for each MiB and copy, about a tenth of a
  node's work. Each 64-byte record header shifts the alignment, so the framing would have to know a chunk's file position.

## Packet pacing

The following figures are from 8-vCPU AMD EPYC guests of a busy host, with 3 nodes on 2 CPUs. A cluster's figures are consecutive runs of
2 s, and its variants ran one after the other, not alternating.

A C program showed that the kernel's default congestion control, BBR, was over half of the floor, probably for its pacing timers. Large
folios were the first guess: a file cached by 2 MiB writes cost 366 µs against 370 with BBR, and 128 against 145 with CUBIC.

| 1 MiB over loopback | Server CPU (µs) | Client CPU (ms) |
|---|---|---|
| `sendfile` in C, BBR | 319; 261; 356 | 0.96; 1.12; 1.07 |
| The same with Reno, alternating | 112; 124; 147 | 0.90; 0.91; 0.92 |
| `pread` and `send` in C, Reno, alternating | 522; 468; 584 | 0.83; 0.84; 0.91 |
| GET, BBR | 601; 559; 500 | 1.53; 1.52; 1.46 |
| GET, Reno | 395; 470; 433; 423; 391; 358 | 1.34 to 1.53 |
| The same, an hour later | 368; 368; 355 | 1.37; 1.41; 1.30 |
| **... with one completion for a frame's head and content** | 362; 360; 313 | 1.35; 1.36; 1.34 |
| ... and sockets on the node's loop, with the pooled allocator in the client | 358; 333; 309 | 1.41; 1.34; 1.30 |
| ... or hashing on the client's loop, which lost a fifth of the rate | 439; 410; 426 | 1.28; 1.24; 1.28 |

Where BBR is the default, sockets now begin with Reno, and return to BBR if the handshake took over 1 ms. Reno should be slower under packet
loss and fill a bottleneck's queue. Neither cost was measured. Small blobs under churn cost 31.1 µs with Reno and 30.6 with BBR, in one run each. `-Depochstore.tcp.keepBbr=true` keeps BBR.

In the client's profile SHA-256 is 49%, receiving 20% and the benchmark's comparison 10%.

## TLS in pieces

The guests' kernel has no TLS. Encrypting from a mapped file was not built, since a read error would then crash the process. The socket
thread instead reads, encrypts and sends 256 KiB at a time. Sizes of 128 KiB to 1 MiB, one encryption call for each piece and the pooled allocator
could not be told apart on a host that withheld 30% of the CPU time. Encryption takes about 0.15 ms, so the floor is about 0.65 ms.

| Server CPU, ms | Before | With Reno and pieces, whose own gain is not isolated |
|---|---|---|
| 1 MiB with TLS | 1.58; 1.41; 1.29 | 1.26; 1.13; 1.26 |
| 64 KiB; the second cluster lost much more time to the host | 0.072; 0.069; 0.068 | 0.069; 0.080; 0.081 |
| 300 KiB | 0.188; 0.180; 0.166 | 0.155; 0.154; 0.147 |
| 5 MiB | 3.0; 2.8; 2.4 | 2.4; 2.4; 2.2 |
| 100 MiB | 47; 47; 49 | 38; 39; 38 |

A blob above 1 MiB opens its file for each chunk. The threads that do so and close it take a fifth of the node's time.

## Uncached reads

With 2,000 blobs of 1 MiB, 507 MiB of page cache and 4 server CPUs, the cluster served 1,409, 1,387 and 1,407 GET/s at 2.0 ms each. It read about
1,270 MiB/s from a device that gave 1,617 to direct reads, which is 79%. No remedy was measured.
