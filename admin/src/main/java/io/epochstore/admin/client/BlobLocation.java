package io.epochstore.admin.client;

import java.util.List;

/**
 * Where a blob belongs, and where it is.
 *
 * @param current the nodes of its partition's current replica set
 * @param holders the nodes that answered that they hold it
 */
public record BlobLocation(int partition, List<String> current, List<String> holders) {}
