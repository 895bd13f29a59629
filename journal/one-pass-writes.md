# Large writes in one pass

## Problem

With TLS, a 1 MiB PUT cost the servers 13 ms of CPU time with the Java client and 18 ms over HTTPS, on a Zen 5 guest where SeaweedFS needed 7.9. It was hashed four times. On each replica a socket thread
decrypted it in 64 buffers, the loop joined them, a worker hashed them, and the commit thread computed the tag and the checksum and copied them. The targets were half of the peer's cost natively, and 77% over HTTPS.

All figures below are from Zen 3 guests, where SeaweedFS needed 17 ms in another run. The load is `bench micro put --tls --size 1MiB --concurrency 32` with 6 nodes and 3 members on 4 CPUs, in runs of 700 PUTs.
"Locally" means 3 nodes on 3 CPUs of a machine at a load average of 50 to 130, where only the shares of a profile count.

## Roofline

| µs for each MiB and replica | | Source |
|---|---|---|
| SHA-256 | 675 | OpenSSL 3.0 in a C loop |
| Tag | 145 to 165 | The same |
| Direct append and `fdatasync` from huge pages; from small pages | 125 to 135; 145 to 175 | The same |
| Decryption, and BoringSSL's copies | 330 | Profile |
| The socket's copy | 90 to 400 | Profile; see the attempts |
| CRC32C | 75 | Profile |
| **Sum, for three replicas** | **4,300 to 5,300** | |

## The design

A socket thread follows its connection's frame boundaries (`WriteAssembler`). It collects a `Put` or a chunk in one buffer of huge pages, placed as the content will lie on the disk, and computes the hash, tag and checksum
there (`ContentPreparer`). The loop sees the frame once. The commit thread passes the buffer to `pwritev`, and copies only the blocks with headers. A stream's hash stays on a worker, since it would halve one stream's rate.

- **Alignment** had been rejected, since a record's offset is unknown on arrival. Padding before the header solves that, for 2 KiB on average, and 4 KiB for exactly 1 MiB. The scanner already skipped zeros, and no reader changed.
- **Admission** comes after the reception, so 32 permits bound these frames. A sender that needs over 250 ms loses its permit, and a connection gets none while memory is scarce or after a refusal. Such frames take the old path, on which the worker now computes the tag too.
- **The gateway** hashes only if no replica has verified the bytes, or if it spools. Its own replica gets its buffer without a socket. The spool stays for blobs above 32 MiB, since a client cannot rewind when a replica is replaced.

**Only verified content may claim another namespace's copy.** A source was at first trusted whenever the gateway was hashing. But a spooled or detachable upload streams before its hash is known, so its first `Commit`
claimed the stored copy, and the claim outlasted the `DIGEST_MISMATCH`. Such an upload now sends its content to the replicas, as a smaller one does. A duplicate within one namespace still sends none.

`Put` gained a component after its payload meanwhile. That would have defeated the alignment, and the rebuilt request would silently have lost the component. Two tests now pin both.

## Result

Alternating on one guest. Another benchmark ran on other CPUs, and not the same one each time. The second column also has that hour's other changes, above all a new training.

| Server ms for each PUT | Before | After |
|---|---|---|
| Native, first cluster | 19.8; 17.8; 15.6; 17.0 | 13.8; 12.8; 13.7; 15.2 |
| Native, second cluster | 19.5; 16.3; 15.9; 14.4 | 15.5; 15.5; 15.7; 16.3 |
| HTTPS | The preload timed out. Locally 26.0; 26.1; 22.1, with 6 nodes | 20.8; 21.4; 25.5; 22.5 |

**Both targets are missed.** Where the time goes, in µs for each PUT, from the last run of each cluster:

| Threads | Before | After | After, HTTPS |
|---|---|---|---|
| Socket threads | 3,850; 3,350 | 7,270; 7,940 | 7,060 |
| Hashing workers | 2,570; 2,490 | 110; 100 | 90 |
| Commit threads | 2,730; 2,350 | 850; 940 | 1,130 |
| **These three** | **9,150; 8,190** | **8,230; 8,980** | |
| Gateway | | | 6,030 |
| Replicas' loops | 3,100; 2,490 | 2,660; 3,100 | 3,560 |
| Ledger, with its compilers | 2,360; 1,550 | 1,890; 2,220 | 3,000 |
| Nodes' compilers | 2,160; 2,010 | 2,260; 1,940 | 1,170 |
| Scrub, sync and the rest | 460; 380 | 550; 640 | 800 |
| Context switches | 86; 78 | 82; 80 | 95 |

Locally, with the same training on both sides, the three data threads fell from 8,850 to 7,810 and the loops from 3,810 to 2,050, in one run each.

The wrong guess was that the hand-offs and the copies were most of the cost. The kernel and the libraries now take the three data threads about 6,000 µs, against the roofline's 4,300 to 5,300. **What stands in the way is that the JVMs are cold**: a node has served about 1,500 writes when the
last run ends. Java code takes 1,800 µs on the socket threads, 2,000 on the loops and 1,300 in the ledger, spread so that no class has 2%, and the compilers take 2,000 more.

## Attempts

The socket threads' µs for each replica, scaled so that hash and tag take 850; locally, two runs each.

| Attempt | Own effect | Kept |
|---|---|---|
| Aligned buffers, and the tag and checksum before the loop | Commit threads, for each PUT: 2,350 to 2,730 became 850 to 940, of which about 1,000 moved to the socket threads | Yes |
| One buffer for each decrypted read (`BulkDecryption`) | Not timed alone. 2 buffers instead of 16 for 250 KB | Yes |
| Decrypting straight into the aligned buffer | The copy's 101; 94 became 4; 3, but BoringSSL's rose from 116; 111 to 156; 179. It also lends the buffer to whatever allocates next in the TLS handler | No |
| One reused, unpooled read buffer of 128 KiB | The socket's copy: 311; 473 became 85; 106 | No, see the next rows |
| The same from Netty's pool, for reads that ask for 128 KiB | 475; 401 became 381 in one run. The difference from the row above was not found | No |
| Read buffers from the huge pages, which [reads](one-pass-reads.md) introduced | The socket's copy: 107 in one run. It came after the runs under Result | Yes |
| Multi-buffer SHA-256 of Intel's `libipsec-mb` 1.3, Debian's build | µs for each MiB with 1, 2, 4 and 8 streams: 5,500; 2,600; 1,300; 650 to 800, against OpenSSL's 675 for one | No |
| No first `Commit` after 16 new blobs | One round trip less for each replica; no gain above the noise | Yes |
| Large writes share a probe until one is durable | 20 writes on a simulated disk of 40 ms need at most 6 probes. **No gain in this load**, where a write is durable before the next arrives | Yes |
| Waiting for a third member that falls behind | In one local run a fifth of the third copies was left to sync. A wait of the write's own latency did not slow a saturating caller, and a longer one lets a slow node pace all. In the runs under Result, workers hashed 3% | No |

Not tried: delaying a probe by a fraction of its write's age, which would share probes only where writes queue anyway. The members' loops take about 1,200 µs of each PUT.

## Elsewhere

Locally and without the servers' cache, so the code is still warming. "After" has other compiler thresholds too.

| Load | Before | After |
|---|---|---|
| 100 KiB PUT, server ms | 7.5; 4.5; 4.1, and 3.2; 3.3; 2.7 | **8.8; 7.7; 7.0, and 4.4; 4.3; 3.6**. With the old thresholds 5.2; 4.5; 2.7 |
| 10 MiB PUT, server ms | 184; 164; 168 | 156; 134; 126 |
| `bench overload slow` over HTTPS: failed small requests; peak resident MiB | 22,038; 709 | 0; 662. An earlier run of `bulk` and `slow` together had many failures, with the generator behind schedule on its one CPU |
| 1 GiB upload, MB/s, limited by the client's one CPU | 124; 267 | 145; 290 |

Blobs of 100 KiB show no gain, and may lose. They have not been timed on an idle machine.

`large.json` with TLS, in memory on 12 server CPUs, one run each: natively it passes, with worst GET and PUT p99s of 8.3 and 11.7 ms. Over HTTPS no operation fails, but it **misses the limits**, with 80 and 36 ms in the window of the
addition, and GETs at 10.8 to 11.5 ms in three others.
