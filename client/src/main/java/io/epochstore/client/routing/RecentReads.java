package io.epochstore.client.routing;

import io.epochstore.core.Digest;

/** Recognizes hot blobs: those that one client reads again within about {@value #SLOT_COUNT} reads. */
public final class RecentReads {
    private static final int SLOT_COUNT = 1024;

    private final long[] fingerprints = new long[SLOT_COUNT];

    /** Records a read of {@code digest}, and returns whether the blob is hot. */
    public boolean recordRead(Digest digest) {
        int slot = (int) digest.word2() & (SLOT_COUNT - 1);
        boolean isHot = fingerprints[slot] == digest.word3();
        fingerprints[slot] = digest.word3();
        return isHot;
    }
}
