# Sync: when to pull, and what to copy first

## When to pull

A node shares partitions with many others: about 330 peers at 1,000 nodes and 65,536 partitions.

| Option | Idle cost per node | Delay of a missed third copy |
|---|---|---|
| Poll every peer each second | 330 requests out and 330 in, per second: most of the 2% idle budget | 1 s |
| Poll with backoff to 30 s | 22 per second | Up to 30 s after an idle period |
| The source announces growth, until confirmed | None | Up to 2 s |

Announcements were chosen; the figures are arithmetic. They are safe to lose across restarts: a source that restarts
announces every log, and a puller that restarts or joins a set pulls every log.

## What to copy first

Three sources list the same blobs in nearly the same order. The fetcher keeps the digests in flight, so a blob is fetched
once and the other pages wait for it.

Pulling all of a new node's partitions at once would hold 256 x 3 pages of 1,024 entries, and finish every partition only at
the very end. Eight backfill slots bound that. They are assigned again whenever live copies change, so a partition that
falls to one copy does not wait behind a 30 GB backfill. A page that lacks only a few blobs needs no slot, which keeps the
reports of the two unchanged members, and so "safe to stop", independent of any backfill.

A blob without an intact copy stops the cursor, as it must. It does not stop the copying: a volatile scan position runs on
past the gap, and the pull starts from the cursor again after a backoff.

## Release waits for the settle

A member that is asked to confirm a blob fetches it if it lacks it. If a former holder asked while a substitute was in the
current set, the substitute would receive the whole partition, which is the migration that a substitute exists to avoid.
Release therefore also waits until the partition is settled. This is stricter than P10 needs for safety.
