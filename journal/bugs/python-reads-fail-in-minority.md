# Python reads failed on the minority side

- **Found by** an independent model-run test of the Python client.
- **Symptom.** 14 of 200 reads failed after 70 s, while a seed served every blob.
- **Cause.** A write's 503 ranked an answering node with the silent ones, which were forgiven after 15 s and then cost 10, 20 and 40 s in turn.
- **Fix.** As in the Java client, a node that has not answered is avoided until it answers a probe, and an error only makes it the last of a blob's replicas. After a timeout, the replicas, 4 seeds and 4 other nodes are probed at once,
  and the request goes to one that answers. Python does not hedge, which would need a thread for each request.
- **Cost.** A probe's thread may outlive its call by 10 s.
- **Test.** `test_silent_nodes_cost_one_timeout_together`.
