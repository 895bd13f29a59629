/**
 * The blob store of one disk: group commit to segments, large uploads, reads, recovery, scrubbing and space
 * reclamation.
 */
package io.epochstore.store;
