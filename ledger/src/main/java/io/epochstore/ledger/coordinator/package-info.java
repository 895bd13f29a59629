/**
 * The ledger's logic on its event loop. It serves registrations, heartbeats and maps, and on the leader turns
 * observations, plans and operator requests into commands.
 */
package io.epochstore.ledger.coordinator;
