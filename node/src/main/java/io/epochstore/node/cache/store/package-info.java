/** One node's cache entries: a file for each, and an index in memory that evicts the least recently used. */
@NullMarked
package io.epochstore.node.cache.store;

import org.jspecify.annotations.NullMarked;
