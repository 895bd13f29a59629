# An action with large outputs misses in every build (partly fixed)

- **Found by** an independent model-run test of the store, in the fix of `existence-check-counts-corrupt-copy`, before any release.
- **Symptom.** An action with 4 GiB of saved outputs got 404 at each lookup on a healthy cluster, and on busy CPUs so did one with 300 MiB or 20,000 files. Release 0.2.0 gave hits.
- **Cause.** A lookup now verifies the outputs, but kept the 3 s that were chosen for a check of the indexes.
- **Partial fix.** A check of over 32 MiB gets 1 s more for each 32 MiB, up to 50 s in all, which is within Bazel's default timeout. The extension ends as soon as another large check has to wait,
  so [a surge](expired-action-checks-sustain-misses.md) behaves as before.
- **Cost.** Such a lookup takes as long as the replicas need to read the outputs. A client with a shorter timeout gets that timeout instead of a miss. Outputs that take over 50 s, or over 3 s
  in a surge of large lookups, still miss.
- **Measured** on a shared machine, one run each: 1 GiB was a miss after 3 s, and is now a hit after 21 s. 4 GiB still missed, after 50 s.
- **Second fix.** A slice held one large output, so the replicas read one at a time. Outside a surge it now holds 16. The extension ends at 5/6 of the client's own timeout instead of at 50 s, or when the client disconnects.
  2 GiB was a hit after 3.4 s on a busy machine, in one run. A run of the reproduction with its 4 GiB was stopped before its result.
- **What remains is a limit.** A hit needs a verification that began at most 30 s before the lookup, so outputs that take longer to read than the client waits need a longer timeout, or `verification_max_age`.
- **At the test's limit.** In three runs on a busy machine the reproduction failed each time: 3 of its 9 lookups were hits after 9.6 to 10.0 s, and the others reached the client's 10 s. So a single pass shows a faster machine, not a fix.
- **A wrong guess.** One huge output does not exceed the 5 s of an existence check: its deadline already follows the verification.
- **Not built.** Answering from the indexes would bring back hits on corrupt outputs. Remembering a verification for longer than 30 s would do so in part, and not help a first lookup.
- **Tests.** Two cases of `OutputVerifierTest` fail without the extension, and three more cover the second fix. `bin/reproduce large-action-misses-in-every-build` wants a hit for 4 GiB within 10 s, and is expected to fail unless the disk is that fast.
