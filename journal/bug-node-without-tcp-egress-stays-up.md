# A node without outgoing TCP stays UP (open)

An independent model-run test of the store found it in release 0.2.0.

**Symptom.** It stays at an old epoch, about half of the new blobs keep 2 copies, and status reports 3.

**Cause.** By reading: gossip does not suspect it, and pings reach it, so no verdict applies.

**Not fixed yet.** Untried: mark a node `DOWN` that sends no heartbeats and whose epoch stays behind.

**Test.** It is expected to fail: `bin/reproduce node-without-tcp-egress-stays-up` shows it on real processes.
