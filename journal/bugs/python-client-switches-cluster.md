# A Python client moved to another cluster

- **Found by** an independent model-run test of the Python client.
- **Symptom.** After another cluster took the address of a retired seed, 10 of 10 saved blobs raised `BlobNotFoundError`, and confirmed writes went to that cluster.
- **Cause.** The client asked its seeds first for ever, and no HTTP answer named its cluster.
- **Fix.** The client sends `Epochstore-Cluster: *`, keeps the first ID that it gets, and sends it with each request and gRPC call, also from its workers. A node of another cluster answers 503 before it checks the token.
  A node of 0.4.0 names no cluster, so its answer is refused once its URL has left the placement. Seeds come last, for the placement and for requests.
- **Limit.** A foreign node of 0.4.0 is not detected while its URL is still in the client's placement, or if neither the placement nor an ID rules it out, as behind a proxy. The field `cluster_id` in the placement alone was rejected: a client with `direct=False` reads none.
- **Cost.** One header lookup for each request. Only a request with the header gets it back. A client must be recreated with its cluster.
- **Test.** `test_client_stays_with_its_cluster`, for each pair of releases, and `test_node_refuses_requests_for_another_cluster`.
