package io.epochstore.net;

import io.epochstore.core.FileRange;
import io.netty.channel.DefaultFileRegion;

/** A {@link FileRange} on its way to a socket, which keeps the shared file open and does not close it. */
public final class RangeRegion extends DefaultFileRegion {
    private final FileRange range;

    public RangeRegion(FileRange range) {
        super(range.channel(), range.position(), range.length());
        this.range = range;
        range.channelReferences().retain();
    }

    @Override
    protected void deallocate() {
        range.channelReferences().release();
    }
}
