/** The values that all modules share: digests, blob content, digest log pages and positions, and size limits. */
package io.epochstore.core;
