# `GET /v1/placement` reported a lower epoch

- **Found by** an independent model-run test of the epochs that nodes report.
- **Symptom.** After a crash within a second of a new epoch, the placement stated epoch 4 after 5, while `/v1/node` stated none.
- **Cause.** It stated the epoch of the routing map. That map may be the stored one, or a peer's, and may fall.
- **Fix.** It states the node's reported epoch, which is null until the node registers. The placement itself is still served, since a stale one costs only a hop.
- **Test.** The case `placement-reports-lower-epoch`.
