# Large blobs with TLS, against their floor

## Problem

After [reads](one-pass-reads.md) and [writes](one-pass-writes.md) took one pass, no target for 1 MiB blobs was met. Each store had 6 nodes, TLS and the same 4 CPUs of an idle Zen 3 guest. Cells are three runs: operations a second (server µs for each).

| Store | GET, uniform over 2,000 | PUT | 4 KiB mix |
|---|---|---|---|
| Ceph | 1,700; 1,903; 1,887 (2,303; 2,053; 2,077) | 341; 311; 313 (10,943; 11,800; 11,929) | 12,291; 12,215; 11,602 (261; 268; 276) |
| SeaweedFS | 2,177; 2,020; 2,288 (1,781; 1,930; 1,664) | 216; 201; 189 (18,072; 19,417; 20,687) | 10,033; 9,943; 14,236 (379; 385; 267) |
| Java client | 2,936; 2,819; 2,655 (1,358; 1,410; 1,499) | 300; 310; 332 (13,151; 12,703; 11,807) | 91,729; 91,496; 101,642 (43; 43; 39) |
| HTTPS at a replica | 2,571; 2,701; 2,739 (1,548; 1,475; 1,456) | 256; 242; 271 (15,168; 16,120; 14,174) | 16,133; 16,457; 15,937 (245; 222; 227) |
| HTTPS at any node | 1,383; 1,456; 1,418 (2,873; 2,736; 2,818) | 222; 233; 247 (17,733; 16,913; 15,756) | 19,810; 20,989; 19,414 (200; 189; 204) |
| gRPC | 1,189; 1,247; 1,146 (3,357; 3,206; 3,463) | 191; 203; 195 (20,498; 19,225; 18,691) | 12,838; 15,691; 15,454 (307; 251; 255) |

## The floor

A C program read random MiBs of a cached 1 GiB file, sealed them in records of 16 KiB with tcnative's BoringSSL, and sent them over loopback. It took its buffers from 18 sets in turn, as the socket threads of 6 nodes do.
The table has the sender's µs in three runs, on a busy guest of the same kind. Unless stated, each record is copied once, as `SSL_write` does.

| Read; send, in KiB | Total | Of the best run: read + tag + cipher + send |
|---|---|---|
| **1,024; 1,024** | 854; 665; 668 | 220 + 0 + 227 + 219 |
| The same without the record's copy | 751; 592; 582 | 219 + 0 + 144 + 219 |
| 64; 256, which fits the L2 cache | 822; 706; 693 | 221 + 0 + 231 + 241 |
| 256; 256 | 749; 765; 912 | 210 + 0 + 223 + 315 |
| 128; 128 | 830; 875; 1,044 | 214 + 0 + 276 + 340 |
| From a lasting mapping | 443; 475; 620 | 1 + 0 + 230 + 212 |
| From a mapping that each read makes and locks | 689; 734; 921 | 238 + 0 + 231 + 220 |
| **1,024; 1,024, with the tag** | 836; 1,094; 852 | 234 + 144 + 230 + 229 |
| 128; 1,024, with the tag | 836; 903; 883 | 225 + 147 + 234 + 229 |

**The earlier floor of 480 µs was too low, and the guess that pieces which fit the cache would help was wrong.** The read waits for main memory whatever its size, and each further send costs more than the cache saves.
BoringSSL already uses VAES with AVX2. The kernel has no TLS. Disabling `rep movsb` in glibc changed nothing: 204 to 208 µs for the cipher against 206 to 213.

| µs | Floor | The target permits |
|---|---|---|
| GET, Java client | 665 | 712 |
| GET at a replica | 840 | 890 |
| GET at any of 6 nodes. Half of them add a receive, a decryption, an encryption and a send, or about 900 | 1,290 | 1,370 |
| PUT, Java client | 4,300 to 5,300 | 5,900 |

So each GET target leaves about 7% for all Java code, the compilers, the scrub and the ledger.

## Where the time goes

µs for an operation, from `perf` with 6 nodes on 3 CPUs of the busy guest, before the changes below and those of the compilers' options.

| Part | GET at any node | PUT, Java client | PUT, HTTPS |
|---|---|---|---|
| Files | 233 | 425 | 406 |
| SHA-256 and tags, with the scrub | 193 | 2,960 | 2,929 |
| Cipher, and copies of records | 590 | 1,249 | 1,927 |
| TCP | 545 | 834 | 1,529 |
| Other kernel time | 136 | 1,526 | 1,586 |
| **Java and the JVM's runtime** | **965** | **6,699** | **7,917** |
| Compilers | 102 | 1,304 | 1,749 |
| Total | 2,770 | 15,157 | 18,165 |

The first four rows of the GET are within a fifth of the floor. Java's share is flat: the largest part, `SslHandler.wrap`, has 3%. **It is not mainly a matter of compilation.** With thresholds at a tenth and 70 s of warm-up it was still 820 µs.
Each MiB evicts the code and its metadata from the caches and the TLB, so an HMAC of 32 bytes takes 46 µs. With the class archive, the metaspace and malloc's arenas in huge pages, through a preloaded library,
a PUT's Java time fell from 5,900 and 6,100 µs to 4,600, in one run.

## Attempts

The commit "Prototype variants of the large-blob paths", reverted, has each variant behind a switch. They alternated in one cluster, in 7 to 9 runs of under a second, with a second cluster on the other half of an idle guest.
A cell is the median ratio to the unchanged run of the same round, with a standard error of 0.03 to 0.09 (0.014 for the mapping).

| Variant | GET, Java client | At a replica | At any node | PUT, Java client | Kept |
|---|---|---|---|---|---|
| Unchanged, in µs | 1,388 | 1,225 | 2,969 | 11,926 | |
| One TLS write for the MiB, and no wake-up of the loop for its completion | 0.98 | | | | No |
| One send for the MiB over HTTPS | | 1.03 | 1.04 | | No |
| A keyed HMAC for each thread; for the PUT also no wake-up for a completion | | 0.97 | 1.00 | 1.01 | No |
| No cache of hot chunks | | 1.01 | 1.00 | | No |
| Reads and `SO_RCVLOWAT` of 1 MiB | | | 0.99 | **0.89** | For a write that a socket thread assembles |
| No `sched_yield` | 0.89, but equal medians | | 0.96 | 0.95 | While the process has no small requests |
| Copying from a lasting mapping, where the JVM survives `SIGBUS` | 0.92 | 1.00 | 0.97 | | No |
| Encrypting from a lasting mapping | **0.80** | | | | No |

On the busy guest, in 14 to 16 rounds, no yield gave 0.97 ± 0.02 at any node, and the large reads 0.96 ± 0.02 for an HTTPS PUT.

**Encrypting from a mapping is the only large gain, and is still rejected.** A read error or a truncation during the encryption ends the node. It pays only from a chunk's second read through the mapping, whose first costs 130 to 180 µs,
so a benchmark that rereads 2 GB gains, and a node with terabytes does not. A verified read cannot use it, since the pages may change between the tag and the cipher. [Direct reads](uncached-large-reads.md) help that node instead, by a third.

Driving the TLS engine without Netty's handler was not built. The engine's own Java code had 1% of a native GET, and the handler's is for each write, which the first variant reduced without effect.

## Small requests over HTTPS

In `large.json`, 60% of the requests are large. A connection stayed on its bulk loop after four of them, so about an eighth of the small requests waited there, at a low priority.
With 12 server CPUs, in memory and in one run each, the worst window's GET and PUT p99 were 51 and 44 ms, and 11.8 and 17.8 if no connection stayed. Now one that has had a small request stays only after 128.

The remaining excess is the second in which two nodes are added, with a p99 of 36 ms. Their gateways then open their first connections.

`bench overload bulk --warmup 12 --window 3`, in memory, with both versions at once on separate CPUs, in one run each and before the changes of this entry:

| GET; PUT p99 (ms), and transfers | HTTPS, 0.3.0 | HTTPS | Java client, 0.3.0 | Java client |
|---|---|---|---|---|
| Alone | 1.2; 1.9 | 1.9; 3.3 | 1.2; 1.7 | 0.7; 1.5 |
| Beside downloads | 2.9; 4.0 (437) | 3.2; 5.1 (612) | 2.8; 3.4 (672) | 3.8; 5.7 (739) |
| Beside uploads | 2.6; 3.9 (55) | 3.0; 5.6 (60) | 5.9; 6.9 (91) | 4.3; 4.8 (107) |

The host withheld CPU time in the Java client's runs.

## Result

**No target is shown to be met, and the kept changes have no clean measurement together.** The only run of the final code had a host that withheld 18 to 67 s of CPU time in each step, and `large.json` over HTTPS did not finish in its 85 s.
With the Java client, a GET cost 1,381; 1,621; 1,791 µs, and a PUT in the same cluster 12,380; 11,568; 12,703.

A PUT of 100 KiB has not regressed: 4,421; 3,928; 4,616 µs, against 5,837; 6,121; 5,155 for 0.3.0 at the same time on other CPUs.

## The comparison after these changes

Commit `b4b37387`, with encryption on 4 server cores of an idle guest. Medians of three runs, in operations a second, with the servers' µs for each.

| | 1 MiB GET | 1 MiB PUT | 4 KiB mix |
|---|---|---|---|
| Ceph | 2,000 (1,965) | 353 (10,286) | 15,245 (215) |
| SeaweedFS | 2,426 (1,602) | 233 (16,800) | 16,258 (230) |
| Java client | 2,992 (1,332) | 412 (9,496) | 139,165 (29) |
| HTTPS at a replica | 3,108 (1,286) | 237 (16,218) | 28,794 (134) |
| HTTPS at any node | 1,816 (2,195) | 255 (15,238) | 33,917 (117) |
| gRPC | 1,503 (2,652) | 246 (15,812) | 61,878 (62) |

No target is met. The native PUT's cost lies within the range of Ceph's runs, 9,200 to 10,571 µs.
