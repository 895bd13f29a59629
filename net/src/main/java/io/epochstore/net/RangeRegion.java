package io.epochstore.net;

import io.epochstore.core.FileRange;
import io.netty.channel.DefaultFileRegion;
import io.netty.util.ReferenceCounted;

/** A {@link FileRange} on its way to a socket, which keeps the shared file open and does not close it. */
public final class RangeRegion extends DefaultFileRegion {
    private final ReferenceCounted channelReferences;

    public RangeRegion(FileRange range) {
        super(range.channel(), range.position(), range.length());
        channelReferences = range.channelReferences().retain();
    }

    @Override
    protected void deallocate() {
        channelReferences.release();
    }
}
