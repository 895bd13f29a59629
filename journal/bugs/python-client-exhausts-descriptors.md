# An idle Python client held all file descriptors

- **Found by** an independent model-run test of the Python client.
- **Symptom.** On 120 nodes, the application's `open` failed after 97 files.
- **Cause.** urllib3 kept up to 16 idle connections for each node, without a total limit.
- **Fix.** One pool of `http.client` connections for the process, since fsspec creates a client for each thread. It closes the least recently used beyond an eighth of the descriptor limit, or 512. Idle gRPC channels have the same limit for each client.
  urllib3 is no longer used: its pools have no total limit, and a read that has timed out cannot resume after a probe.
- **Cost.** With more nodes than that limit, more handshakes.
- **Test.** `test_idle_connections_are_limited_across_clients`.
