/**
 * The client's view of the cluster: its map, each partition's route, and each peer's load and congestion window. It
 * also sets the hedging delay and budget.
 */
package io.epochstore.client.routing;
