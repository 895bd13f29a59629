# One full disk failed Python's uploads

- **Found by** an independent model-run test of the Python client.
- **Symptom.** Each upload above 32 MiB whose first replica was the full node raised `NO_SPACE`.
- **Cause.** The gateway reported its own full spool with the code for full replicas, which the client takes as final.
- **Fix.** The client fails over on 503, and also on the `NO_SPACE` with which a node of 0.4.0 advises another node.
- **Test.** `test_upload_leaves_a_node_with_a_full_spool`.
