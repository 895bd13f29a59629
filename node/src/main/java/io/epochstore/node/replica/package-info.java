/** Serves clients' writes, reads and existence checks from the local store, under the epoch and majority rules. */
package io.epochstore.node.replica;
