# A gateway of 0.2.0 fails the first range read of a very large blob (open)

An independent model-run test of the store found it before release 0.3.0.

**Symptom.** During a rolling upgrade, 64 bytes of a 3 GiB blob got 503 after 5 s, on busy CPUs.

**Cause.** An upgraded replica answers `InProgress` while it derives the chunk hashes, which release 0.2.0 takes for a failure.

**Not fixed yet.** Serving that reader by CRC would bring back wrong bytes. Writing the hashes during uploads and scrubs would narrow it, and is untried.

**Test.** It is expected to fail: `bin/reproduce old-reader-fails-on-large-blob` shows it on real processes.
