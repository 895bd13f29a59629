/** The adapter to Apache Ratis, and the only package that uses it. */
package io.epochstore.ledger.raft.ratis;
