/**
 * The ledger's replicated state, its commands, and the pure state machine that applies them. Every member computes the
 * same result from the same log.
 */
package io.epochstore.ledger.state;
