/** Derives copy counts, health checks, operation progress and advice from the ledger's state and the nodes' reports. */
package io.epochstore.ledger.status;
