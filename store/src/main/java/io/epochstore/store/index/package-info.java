/** The in-memory index from a digest to the location and state of its copy, and each partition's digest log. */
package io.epochstore.store.index;
