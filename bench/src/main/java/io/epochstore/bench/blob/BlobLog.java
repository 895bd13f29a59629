package io.epochstore.bench.blob;

import io.epochstore.core.Digest;
import java.util.Arrays;

/** An append-only list of acknowledged blobs, at 48 bytes each. One thread appends, and any thread reads without locks. */
public final class BlobLog {
    private static final int ENTRY_WORDS = 6;
    private static final int PAGE_ENTRIES = 1 << 13;

    private volatile long[][] pages = new long[0][];
    private volatile int size;

    public void appendBlob(KnownBlob blob) {
        int index = size;
        if (index % PAGE_ENTRIES == 0) {
            long[][] grownPages = Arrays.copyOf(pages, pages.length + 1);
            grownPages[pages.length] = new long[PAGE_ENTRIES * ENTRY_WORDS];
            pages = grownPages;
        }
        long[] page = pages[index / PAGE_ENTRIES];
        int offset = index % PAGE_ENTRIES * ENTRY_WORDS;
        page[offset] = blob.digest().word0();
        page[offset + 1] = blob.digest().word1();
        page[offset + 2] = blob.digest().word2();
        page[offset + 3] = blob.digest().word3();
        page[offset + 4] = blob.blobId();
        page[offset + 5] = blob.ackNanos();
        size = index + 1;
    }

    public int getSize() {
        return size;
    }

    public KnownBlob getBlob(int index) {
        long[] page = pages[index / PAGE_ENTRIES];
        int offset = index % PAGE_ENTRIES * ENTRY_WORDS;
        Digest digest = new Digest(page[offset], page[offset + 1], page[offset + 2], page[offset + 3]);
        return new KnownBlob(digest, page[offset + 4], page[offset + 5]);
    }

    /** Returns the index of the first blob that was acknowledged at or after {@code nanos}, or the size. */
    public int findFirstSince(long nanos) {
        int low = 0;
        int high = size;
        while (low < high) {
            int middle = (low + high) >>> 1;
            if (getBlob(middle).ackNanos() < nanos) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        return low;
    }
}
