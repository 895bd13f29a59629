/** The interface between the coordinator and consensus, which Raft and the simulator implement. */
package io.epochstore.ledger.log;
