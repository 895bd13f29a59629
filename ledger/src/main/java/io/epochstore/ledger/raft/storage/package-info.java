/** A ledger member's own files: its identity, state snapshots and the history archive. */
package io.epochstore.ledger.raft.storage;
