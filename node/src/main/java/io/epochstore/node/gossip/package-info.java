/**
 * Failure detection among storage nodes, by probes and rumors over datagrams. Its suspicions steer requests and inform
 * the ledger, and change no placement.
 */
package io.epochstore.node.gossip;
