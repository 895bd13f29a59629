# One isolated node left Python's checks undecided

- **Found by** an independent model-run test of the Python client.
- **Symptom.** `check_blobs` reported saved blobs as undecided while one node was cut off from the cluster, but not from the client.
- **Cause.** That node's answer has the status 200, so the client did not fail over.
- **Fix.** The undecided digests are sent to up to two further nodes.
- **Cost.** A digest that no node can decide takes three answers.
- **Test.** `test_check_asks_another_node_for_undecided_blobs`.
