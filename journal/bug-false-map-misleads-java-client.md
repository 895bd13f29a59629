# A false map misleads a Java client until it is created anew (open)

It was found by a model's reading of the code, and confirmed by an independent model-run test of the store.

**Symptom.** A mock of one of four nodes gave a client the true map with epoch 1,000,000, and that node then stopped. The client saved no blob in 30 s, while a new
client did.

**Cause.** Maps are not signed, a client takes them from any node, and it never returns to a lower epoch.

**Attempts.** None for the Java client. [false-map-deletes-copies](bug-false-map-deletes-copies.md) has the fix for nodes and gateways.

**Test.** It is expected to fail: `bin/reproduce false-map-misleads-java-client`.
