package io.epochstore.admin.api;

import io.epochstore.core.Digest;
import java.util.List;

/**
 * Where a blob belongs, and where it is.
 *
 * @param current the nodes of its partition's current replica set
 * @param previous the other nodes of the sets that are not settled
 * @param holders the nodes that answered that they hold it
 * @param unknown the nodes that did not answer, or cannot tell
 */
public record BlobLocation(
        Digest digest,
        int partition,
        List<String> current,
        List<String> previous,
        List<String> holders,
        List<String> unknown) {}
