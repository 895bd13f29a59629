package io.epochstore.node.service;

import io.epochstore.client.GetResult;
import io.epochstore.core.Digest;
import io.epochstore.core.Payload;
import java.security.MessageDigest;
import org.jspecify.annotations.Nullable;

/** Hashes the content of a download, and keeps its result. */
class HashingListener implements Download.Listener {
    private final MessageDigest hasher = Digest.createHasher();

    @Nullable
    GetResult result;

    Digest computeDigest() {
        return Digest.fromBytes(hasher.digest());
    }

    @Override
    public void beginBlob(long size) {}

    @Override
    public void writeChunk(Payload content, Runnable onWritten) {
        content.forEachPart(hasher::update);
        onWritten.run();
    }

    @Override
    public void handleResult(GetResult newResult) {
        result = newResult;
    }
}
