/**
 * Computes placement moves from the ledger's state and an observation of the cluster. It only proposes them: the state
 * machine validates each move when it commits.
 */
package io.epochstore.ledger.planner;
