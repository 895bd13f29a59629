package io.epochstore.client.mirror;

import io.epochstore.core.Digest;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** Finds the files of a backup that the source's ascending listing skips, and holds the names of one prefix at a time. */
final class UnlistedFiles {
    /** Lists the files of one prefix. */
    interface PrefixLister {
        Set<Digest> listPrefix(int prefix) throws IOException;
    }

    private final PrefixLister lister;
    private final NavigableSet<Digest> pendingDigests = new TreeSet<>();
    private int nextPrefix;

    UnlistedFiles(PrefixLister lister) {
        this.lister = lister;
    }

    /** Returns the files that precede the source's next digest, {@code listedDigest}. With null, returns those of one more prefix. */
    synchronized List<Digest> advanceTo(@Nullable Digest listedDigest) throws IOException {
        int lastPrefix = listedDigest == null ? nextPrefix : listedDigest.getPartition(Byte.SIZE);
        while (nextPrefix <= Math.min(lastPrefix, BlobDirectory.PREFIX_COUNT - 1)) {
            pendingDigests.addAll(lister.listPrefix(nextPrefix++));
        }
        Set<Digest> passedDigests = listedDigest == null ? pendingDigests : pendingDigests.headSet(listedDigest, true);
        List<Digest> unlistedDigests = new ArrayList<>(passedDigests);
        passedDigests.clear();
        unlistedDigests.remove(listedDigest);
        return unlistedDigests;
    }

    synchronized boolean isFinished() {
        return nextPrefix == BlobDirectory.PREFIX_COUNT && pendingDigests.isEmpty();
    }
}
