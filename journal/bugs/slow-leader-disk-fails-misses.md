# With a slow disk, the leader kept leading and misses got 503

- **Found by** an independent model-run test of the store, in the fix of [leader-disk-stall-fails-misses](leader-disk-stall-fails-misses.md).
- **Symptom.** Each fsync of the leader takes 1.2 s, and a client changes settings in a loop. About 1 in 9 reads of absent blobs get 503. None did with 0.7 s, or with 1.6 s, which deposes the leader.
- **Cause,** by reading. `StallDetector` starts anew whenever the disk advances, and a miss can wait for several of the leader's fsyncs.
- **Fix.** The leader steps down once it has lagged behind a majority in 6 of the last 10 polls, which are 250 ms apart. They no longer need to be consecutive.
- **Cost.** An election if the leader's fsyncs keep ending more than about 0.6 s after a majority's. Where all disks are slow, no majority is ahead, and nothing changes.
- **Test.** `StallDetectorTest`, which had asserted that a leader may lag in 5 of 6 polls, and `bin/reproduce slow-leader-disk-fails-misses`.
