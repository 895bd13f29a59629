package io.epochstore.core;

import io.netty.util.ReferenceCounted;

/** The content of a {@link Payload} that is yet to be read from its file. */
public interface DeferredContent {
    int getLength();

    /** Returns the references that keep the file open. */
    ReferenceCounted getReferences();
}
