/**
 * Assembles a ledger member from its configuration, and recovers a lost ledger with the storage nodes' maps and
 * contents.
 */
package io.epochstore.ledger.process;
