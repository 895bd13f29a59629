/**
 * A storage node's relation to the ledger: registration, heartbeats, its view of the map, majority checks and leases.
 * It also defines the context through which the node's other packages read that view.
 */
package io.epochstore.node.membership;
