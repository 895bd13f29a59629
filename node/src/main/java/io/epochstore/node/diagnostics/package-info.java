/**
 * Measures what operators need to find slow nodes, hot blobs and heavy clients, and reports it to the ledger's members. No
 * protocol decision depends on it.
 */
package io.epochstore.node.diagnostics;
