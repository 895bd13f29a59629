/**
 * The replicated log on Raft: a member's admission, proposals, fresh reads, divergence detection and changes of voters.
 */
package io.epochstore.ledger.raft;
