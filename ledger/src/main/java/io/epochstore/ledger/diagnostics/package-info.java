/**
 * Combines the nodes' measurements into the operator's diagnostics: slow nodes, hot blobs, heavy clients, the scrub and the time
 * until the cluster is full. None of it is replicated, and no decision depends on it.
 */
package io.epochstore.ledger.diagnostics;
