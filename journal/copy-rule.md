# One rule for live copies

Six places defined a live copy, each in its own way, and most took any synced epoch as "has everything". Ten bugs came from that, down to
a last copy that was safe to stop. The simulator missed them, since it checked no former holder, and checked admission against the same
synced epochs. `CopyRule` replaces them ([P8](../docs/protocol.md#p8-safety-check)), and `CopyChecker` compares every acceptance,
completion and "safe to stop" with the disks.

| Option | Result |
|---|---|
| Drop stale synced epochs when a set settles | Not built. It changes the state machine, so it helps only after `upgrade commit 3`, and not for unsettled sets. The map already bounds the end of the settled sets |
| Count nodes that hold every set | Not built. During a move, neither the leaving nor the joining member does, so every drain would block maintenance |
| The minimum over the groups of blobs | Chosen |

The map alone proves 2 copies on 3 healthy members, and so only 1 during a maintenance. Admission therefore has members prove the rest.
Status and batches take a member without known lag to be up to date.

Two first attempts were too strict:

- A restarted member without a cover counted only for its own sets. It can report no more until the absent node is `FAILED`, so a dead
  node's retire was refused in 1 of 400 seeds. It now proves all sets to the probe.
- Every set of the committed map needed proof. A move that committed just before the request then refused it. Sets that begin after the
  leader's last look hold no earlier write, and need none.

Version 2 must give the results of release 0.2.0, so its state machine keeps the old count. Its leader applies the new rule first, and
omits the responses of nodes that would count wrongly. Such a refusal can name more partitions and causes than it should.
