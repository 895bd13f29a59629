/**
 * The rules that decide when a member may vote and when a decision is confirmed, although members can return with old
 * or empty disks.
 */
package io.epochstore.ledger.raft.quorum;
