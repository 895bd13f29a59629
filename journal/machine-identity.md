# Machine identity and rotation

## Problem

`grep -F "$(cat admin.token)" server/tokens` matched on every storage machine, and any certificate of the CA was accepted on
the Raft port. Nothing but a token could be replaced without stopping the cluster.

Reading the code for other ways from a node's files to control of the cluster found three more:

- `put --url` needs an admin token for the seeds, and then sent that token to every storage node in the RPC handshake.
- The deployment guide gave all machines `*.example.com`, so a node's certificate was valid for the dashboard's host.
- A node fetched a map from any address in an `AnnounceMap`. With a forged map, the other nodes would release their blobs.

## Options

These were compared by reasoning; only the chosen ones were built.

| Question | Chosen | Rejected |
|---|---|---|
| Roles | URIs in the certificate: the role, the process names and a machine ID | One CA for each role: it separates members from nodes, but not nodes from each other, and changes the clients' `ca.pem` |
| Revocation | A file of machine IDs, which renewals keep | Serial numbers miss the certificates before a renewal. A list in the ledger needs a majority, and cannot protect a member that has not caught up |
| Tokens | Two SHA-256 rounds: RPC presents the first, and servers store the second. Tokens have 256 random bits, so they need no salt | One round: a running node would still receive the admin token |
| Reload | New TLS contexts, which also discards the resumable sessions | Delegating key and trust managers: a resumed session bypasses them |
| Open connections | The caller replaces them within 10 s of a change, and the server closes untrusted ones after 30 s | Closing at once fails the requests in progress. Never closing lets a leaked CA keep its connections |
| Progress of a rotation | Heartbeats carry a fingerprint of the shared files | Trusting the copy loop: one missed machine is cut off at the next step, with no warning |
| Maps from peers | Only while the ledger's majority is unreachable | Signed maps would also protect cut-off nodes and clients. But nodes encode snapshots themselves, so members would have to hash the whole map at each epoch, and each client would verify it. This is the main remaining gap |

## What went wrong

A replaced connection with a pending request left the transport's map, and then also its list of active connections, so nothing
closed it. Found by reading; it now stays active until it has closed.

The first revocation test expected the node to become `DOWN`, and timed out: it still had the gossip key, so no peer suspected
it. The test now follows the whole procedure, which also shows that the old key is refused. That found a real fault: the revoked
node's last heartbeat kept `CREDENTIALS_DIFFER` failing, so the operator would have waited for ever before the next step. Reports now
expire after `down_timeout`.

## Result

`RotationTest` renews all certificates and replaces the CA and the gossip key on 4 nodes and 3 members, and pauses each step with
3 of the 7 updated. Its HTTP client never retries, and no operation fails and no epoch is committed.
