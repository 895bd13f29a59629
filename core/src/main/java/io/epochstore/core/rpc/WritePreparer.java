package io.epochstore.core.rpc;

import io.epochstore.core.message.BlobRequest;

/**
 * The work on a large write's content that needs no state of the server's loop. The thread that has received the content does it, while
 * that is in its CPU's cache. Thread-safe. See {@code journal/one-pass-writes.md}.
 */
public interface WritePreparer {
    /** Returns the offset within a disk block at which the chunk at {@code offset} of a blob of {@code size} bytes will be stored. */
    int getBlockOffset(long size, long offset);

    /** Returns an equivalent request whose payload, if it has one, shares the references of the original and has a summary. */
    BlobRequest.Write prepareWrite(BlobRequest.Write write);
}
