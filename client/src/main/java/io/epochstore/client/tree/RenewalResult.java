package io.epochstore.client.tree;

import io.epochstore.core.Digest;
import java.util.List;

/**
 * The outcome of a renewal. Everything is retained only if {@code missing} is empty.
 *
 * @param checkedBlobCount counts a file's blob again if directories far apart share it
 * @param missing the blobs that were not renewed, in ascending order. Also the directories that could not be read, below which nothing was renewed
 * @param undecided those of {@code missing} that could not be proven absent
 */
public record RenewalResult(long checkedBlobCount, List<Digest> missing, List<Digest> undecided) {}
