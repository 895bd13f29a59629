# When the leader's disk stalls, misses get 503 (open)

- **Found by** an independent model-run test of the store, in the fix of [the frozen replicas' false miss](bug-frozen-replicas-answer-not-found.md).
- **Symptom.** The leader's fsyncs hang while a monitor reads the admin API. The misses that begin then get 503 after 5 s. On 0.2.0 they took up to 4.2 s, and succeeded.
- **Cause,** by reading. A miss waits for the barrier entry of the admin read, which no member applies. The leader steps down only after 5 s, and the lease used to hide the first 2 s.
- **Why it is open.** No fix was tried yet. The change stays, since a false "not found" was worse. The leader could step down sooner, or a miss could skip entries that change no epoch.
- **Test.** It is expected to fail: `bin/reproduce leader-disk-stall-fails-misses`.
