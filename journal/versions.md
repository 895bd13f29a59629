# Versions and rolling upgrades

## Problem

Release 0.1.0 had one fixed number for each format. Two experiments showed that this is not enough:

- Two of three members ran a build with one more setting. The third rejected the key as unknown while the others made an epoch, so
  the history forked with health `OK`.
- A message had gained a field under wire version 1. A rolling patch across that change waited forever, and the ledger advised
  declaring running nodes lost. The test of sample bytes had not helped, since its failure message said to copy the new samples.

## Protobuf or the positional codec

Time to encode a record and decode it into the same record type, and the encoded size. Protobuf is protobuf-java 4.32.1 with
generated classes, including the conversion from and to our records. One thread, JDK 25, AMD EPYC, three alternating runs of 0.5 s
after two warm-up runs. Other work ran on the machine, so only the ratios count.

| Value | Positional | Protobuf | Positional bytes | Protobuf bytes |
|---|---|---|---|---|
| `Put` of 1 KiB | 135, 189, 170 ns | 440, 314, 386 ns | 1,061 | 1,067 |
| 200 sync reports | 5.9, 6.3, 6.7 µs | 19.0, 17.6, 20.0 µs | 1,171 | 2,169 |
| 16,384 assignments | 3.9, 3.7, 4.4 ms | 11.4, 8.4, 10.9 ms | 459,224 | 721,365 |

Protobuf would also add 1.9 MB to the client and a second declaration of each type, and the positional reader would stay for
version 1 directories. Its advantages are other languages and fields that need no version number. But the second does not help a
replicated state machine: a member that skips an unknown field applies another command than its peers. The committed version is
needed either way, and with it `@Since` is enough. Chosen: the positional codec. The comparison was a throwaway program; no
protobuf version of the product was built.

## Which version a connection uses

| Option | Result |
|---|---|
| The committed version | A new client does not know it, and old client jars would stop at each commit |
| Wait for the server's answer | One more round trip on every connection |
| Send the first requests in the client's lowest version | They lose their new fields even between two new processes, and a registration is always a first request |
| **Send in the highest version, and repeat in a lower one if the server selects it** | Only a new client of an old server pays a round trip. Requests are encoded twice until the server has answered |

Maps and deltas are encoded once for thousands of clients. Converting them on each old connection would cost milliseconds per
request, so a `NestedValue` caches one encoding per version. Datagrams have no handshake, and travel only between nodes, so they
use the committed version.

## The commit

- Commands are encoded in the committed version and applied only from those bytes. So a new field is dropped on the leader too.
- Encoding `CommitVersion` itself in the new version would stop old members for free. But a rejected commit would then leave an
  entry in the log that prevents a rollback. Instead a member stops when it applies a commit that succeeds.
- An automatic commit once all processes are new would remove the time in which a rollback is possible. Only version 2 is
  committed automatically, since release 0.1.0 cannot run beside it anyway.
- A refused node exits instead of retrying. The ledger then sees only a stopped node, but the command that restarted it fails
  with both versions, and `node patch` has a restart timeout for commands that return early.

## A member that diverged at the commit

In a slow run of `RollingUpgradeTest`, the leader was stopped as diverged just after the commit, at log index 1,899. Only a run that passes
1,024 entries has snapshots. The test's next release sets a new component in each history entry before the commit, which the rules forbid but nothing
detects: snapshots and checksums omit it. A restarted member has it only in the entries after its snapshot, and the commit makes it count.

Correcting the test's release would leave that mistake fatal in a real one, at the step that cannot be rolled back. The commit now starts from
the state as a snapshot stores it, which costs one encoding and decoding for each upgrade.
