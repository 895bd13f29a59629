/**
 * Keyed entries for build caches, and the action cache on top of them. Entries can be recomputed, so they are outside the
 * safety protocol: they follow the cluster map by best effort, and nothing waits for them. A read returns a whole value that
 * was written for its key, or a miss.
 */
@NullMarked
package io.epochstore.node.cache;

import org.jspecify.annotations.NullMarked;
