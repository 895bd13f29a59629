/**
 * Copies blobs between storage nodes by pulling digest logs. It completes missed writes, backfills new members, repairs
 * damaged copies, and releases partitions that are no longer assigned to the node.
 */
package io.epochstore.node.sync;
