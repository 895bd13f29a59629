/**
 * The immutable cluster map and its deltas, and the cover and report rules that clients, nodes and the ledger evaluate
 * on it.
 */
package io.epochstore.core.map;
