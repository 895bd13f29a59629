package io.epochstore.client.tree;

import io.epochstore.core.Digest;

/**
 * The blob that holds a file's content.
 *
 * @param wasAlreadySaved for statistics only
 */
public record SavedFile(Digest digest, long size, boolean wasAlreadySaved) {}
