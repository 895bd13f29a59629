# A Python call with `timeout=30` took 88 s

- **Found by** an independent model-run test of the Python client.
- **Symptom.** With three silent nodes.
- **Cause.** Each attempt's timeout doubled without regard to the deadline, and each was preceded by up to 9 s of requests for the placement.
- **Fix.** No attempt outlasts the deadline by more than 1 s. The timeout doubles only if a node answers a probe, and no unreachable node is asked for the placement.
- **Test.** `test_no_attempt_outlasts_the_timeout`.
