# Clients sent the admin token to storage nodes

- **Found by** an independent model-run test of the Python client.
- **Symptom.** In the deployment guide's shell, a recorder with one node's certificate got the admin token from the Python client or the benchmark, and deleted a namespace with it.
- **Cause.** Python read the command line's variable, and the benchmark had one token for the ledger and the nodes.
- **Fix.** Python reads `EPOCHSTORE_NODE_TOKEN`. The benchmark's HTTP and gRPC drivers need `--data-token-file`. The launcher's probe reads the epoch from the header of `/healthz`, without a token.
  A benchmark's own temporary cluster still gets its admin token, which is in the same user's directory as its nodes.
- **Rejected.** Sending the hash that the Java client sends would need no new variable. But nodes of 0.4.0 refuse it, and a storage node would then learn a value that HTTP ports accept from every native client.
- **Cost.** An incompatible change for both.
- **Test.** `test_variable_of_the_admin_token_is_ignored`. The case assumed that a client works with only the admin token, so it now also accepts a refusal, and then repeats with both tokens.
