# Python could not check a large saved blob

- **Found by** an independent model-run test of the Python client.
- **Symptom.** `put_tree` failed after 71 s on a healthy cluster, since the replicas needed 56 s to verify one file.
- **Cause.** A check had fixed timeouts of 10, 20 and 40 s.
- **Fix.** A check waits while its node answers a probe every 5 s. A delay by size alone was rejected: `check_blobs` knows no sizes, and a paused node would cost the whole delay.
- **Test.** `test_check_waits_while_its_node_answers_probes` and `test_check_leaves_a_silent_node`.
