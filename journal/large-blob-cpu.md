# The CPU time of large blobs

## Problem

On 4 server CPUs, both peers were faster at 1 MiB PUTs, and their plain reads were faster than ours with TLS.

All figures are from `bench micro` on KVM guests with 32 AMD EPYC vCPUs, without `AOTCompileEagerly` unless stated. No peer ran beside them. The commit
"Prototype variants of the large-blob paths", reverted, has every variant and the script that alternates them within one cluster, in runs of 1 to 2 s.

## A GET with TLS

| Part of the servers' profile, at 1.35 ms a GET | % |
|---|---|
| Zeroing and filling the socket's pages | 17 |
| Reading from the page cache | 18 |
| The rest of the socket threads' kernel time: TCP and wake-ups | 20 |
| Encryption, and BoringSSL's copy | 17 |
| Java on the socket threads | 10 |
| The loop, compilers, scrub and ledger | 17 |

The first guess was that smaller pieces and reused buffers would stay in the CPU's cache. **That was wrong**: the cost is per buffer and per send.

| Server µs | 6 nodes on 4 CPUs | 3 nodes on 2 CPUs, a slower guest |
|---|---|---|
| Unchanged: pieces of 256 KiB, a buffer for each record | 1,124; 1,254; 1,158 | 1,664; 1,327; 1,423 |
| Pieces of 64 KiB | 1,261; 1,309; 1,421 | |
| Pieces of 128 KiB | 1,090; 1,185; 1,176 | |
| One output buffer for each piece | 1,036; 1,053; 1,023 | 1,605; 1,412; 1,480 |
| ... and a reused input buffer | 1,238; 1,104; 1,076 | |
| ... and both buffers reused | 1,073; 1,179; 1,059 | |
| ... and the pooled allocator, in another cluster | 947; 996; 1,024 | |
| ... and pieces of 512 KiB | | 1,387; 1,529; 1,444 |
| ... and an `SO_RCVLOWAT` of 1 MiB, which hides a slow link's progress | | 1,219; 1,339; 1,266 |
| **... and one send for the whole MiB** | | 1,318; 1,445; 1,224 |
| ... and encryption from a mapped file | | 1,115; 1,158; 1,181 |
| ... and both of the last two | | 1,041; 931; 993 |
| Only huge pages for `malloc`, in another cluster | 1,219; 1,109; 1,032 | |

**Mapping gains a quarter, and stays a prototype.** A read error or a truncated file would raise `SIGBUS` inside BoringSSL and end the node. It also needs a bound on the
page tables, and an unmapping when a segment is deleted.

The floor is `pread` and `send` in C, 470 to 580 µs (large-reads.md), plus 150 for the encryption. Ceph's whole cost without TLS is 620.

## SHA-256

In a loop over 200 MiB, the JDK hashed a direct MiB in 609, 622 and 607 µs, and OpenSSL in 590, 586 and 592. Copying pieces of 256 bytes to 16 KiB
gained nothing. In a cluster the JDK needs 760 to 820 µs, probably because its copy to the heap waits for cache lines of other cores.

| Alternating in one cluster | JDK | **OpenSSL** |
|---|---|---|
| 1 GiB upload to memory, MB/s | 889; 917; 944 | 1,014; 1,012; 1,032 |
| Client µs for a 1 MiB GET, with 2.6 CPUs withheld | 1,487; 1,513; 1,512 | 1,428; 1,418; 1,405 |

`NativeSha256` is used where `libcrypto.so.3` loads and native access is enabled. The `SHA256_*` functions are deprecated, but unlike `EVP` they need no native
memory. Without them the JDK hashes.

The upload stays at 60% of one core's 1,720 MB/s. Writing from the socket's buffers without the aligned copy gave 923, 910 and 979 MB/s, and eight queued writes of one
chunk 925, 922 and 933. Neither added anything to OpenSSL. In the profile the hasher took 0.88 ms for each MiB and the writer 0.96, where 80% permits 0.76.

Of a client's 1.6 ms, SHA-256 took 0.76, the kernel 0.57 and the benchmark's comparison 0.16. An `SO_RCVLOWAT` of 128 KiB or 1 MiB changed less than 2%.

## A PUT

| Server ms, 3 nodes on 2 CPUs, still warming | Runs |
|---|---|
| Unchanged | 7.1; 6.9; 8.8 |
| A huge page as the buffer of direct writes | 7.5; 6.8; 7.8 |
| Only whole frames passed to the loop | 8.3; 6.5; 6.8 |
| ... and an `SO_RCVLOWAT` of 1 MiB | 8.2; 7.1; 6.3 |
| **OpenSSL** | 6.9; 6.2; 6.5 |
| All of them | 6.8; 5.9; 5.9 |

A second series on another guest showed no gain for any single variant, nor does the table below. In a profile at 9 ms, the compilers took 2.2, hashing 2.0, the loops 1.5, the
commit threads 1.35, the sockets 1.05 and the ledger 0.5. Hashing, commits and sockets alone are 4.4 ms, which is all that 1.8 times Ceph's rate permits.

**`AOTCompileEagerly` is costly where new nodes share few CPUs.** With 7 JVMs on 4 CPUs, a node's C1 queue lasted until 26 s after its start. Meanwhile a PUT cost 33, 26, 22 and 21 ms.
The compilers had 61% of the samples, and `CompilationPolicy::select_task`, which scans the whole queue for each method, had 26%.

## The committed changes

New clusters of 3 nodes alternated. The servers had 2 CPUs, and 12 for the streams. Each figure is its cluster's last run. The guest was slow in the third round of "after": PUTs cost the client a quarter more too.

| | Before | After |
|---|---|---|
| 1 MiB GET with TLS, server µs | 1,014; 959; 971 | 897; 844; 946 |
| The same over HTTPS | 955; 1,074; 990 | 720; 764; 1,000 |
| 1 MiB PUT, server ms | 8.2; 7.0; 7.5 | 8.1; 7.4; 9.4 |
| 1 GiB upload, MB/s | 861; 898; 884 | 940; 947; 756 |
| Its download | 1,216; 1,209; 1,266 | 1,303; 1,358; 1,263 |

A blocked TLS connection now holds up to 1 MiB of ciphertext instead of 256 KiB, which admission already counted as unsent. An HTTPS connection holds a quarter of its chunk, or
64 KiB if that is more. A socket thread does not offer its CPU (bulk-transfers.md) while it encrypts and sends one MiB; the effect on small requests was not timed.

## `large.json` with TLS

Before these changes, with the default options on 16 server CPUs, one run each. No operation failed. Higher rates were not tried.

| Worst window's GET; PUT p99 (ms) | Native | HTTPS |
|---|---|---|
| Memory, 1,500 ops/s, the workload's rate | 4.0; 6.0 | 6.8; 8.2 |
| Memory, 600 ops/s | 4.1; 12.5 | 7.3; 7.5 |
| One disk, 600 ops/s | 4.0; 24.6 | 6.3; 54.5, which fails, in the window after the preload |
