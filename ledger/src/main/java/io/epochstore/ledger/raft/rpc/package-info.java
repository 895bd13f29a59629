/** The messages between ledger members, and the client and handler interface for them. */
package io.epochstore.ledger.raft.rpc;
