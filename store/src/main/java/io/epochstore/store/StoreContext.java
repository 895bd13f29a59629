package io.epochstore.store;

import io.epochstore.core.disk.Disk;
import io.epochstore.core.runtime.EventLoop;
import io.epochstore.store.format.Copy;
import io.epochstore.store.format.RecordFormat;
import io.epochstore.store.index.BlobIndex;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The state and services that the parts of a store share. */
record StoreContext(
        Disk disk,
        EventLoop loop,
        StoreExecutors executors,
        StoreOptions options,
        RecordFormat format,
        BlobIndex index,
        SegmentTable segments,
        SpaceAccount space,
        DiskTasks tasks) {
    private static final Logger LOG = LoggerFactory.getLogger(StoreContext.class);

    /** Records a failed verification. Returns false if the copy was moved or removed meanwhile, which explains it. */
    boolean reportDamage(Copy copy) {
        if (!index.isListed(copy)) {
            return false;
        }
        if (!index.isDamaged(copy)) {
            LOG.warn("digest={} is damaged in file={} at offset={}", copy.digest(), copy.getFileName(), copy.offset());
            index.markDamaged(copy);
        }
        return true;
    }
}
