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
