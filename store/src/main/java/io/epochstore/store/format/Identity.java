package io.epochstore.store.format;

import io.epochstore.core.codec.Codec;
import io.epochstore.core.codec.Codecs;
import io.epochstore.core.disk.Disk;
import io.epochstore.core.disk.DiskFullException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.UUID;

/**
 * What a data directory is given when it is formatted.
 *
 * @param secret keys the record headers and the index's hash function, and never leaves the directory
 */
public record Identity(UUID clusterId, String nodeName, UUID storeId, long secret) {
    /** The version of every file format in the directory. It is the first byte of the identity. */
    public static final byte FORMAT_VERSION = 1;

    private static final Codec<Identity> CODEC = Codecs.derive(Identity.class);

    /** Returns the identity in {@code disk}, which must match this one's cluster and node, or formats an empty disk. */
    public Identity loadOrFormat(Disk disk, List<String> fileNames) throws IOException {
        MirroredFile file = new MirroredFile(disk, FileNames.IDENTITY);
        byte[] stored = file.load();
        if (stored == null) {
            checkEmpty(disk, file, fileNames);
        }
        Identity identity = stored == null ? this : decode(stored);
        if (!identity.clusterId.equals(clusterId) || !identity.nodeName.equals(nodeName)) {
            throw new IOException("data directory %s belongs to node=%s of clusterId=%s, not to node=%s of clusterId=%s"
                    .formatted(disk, identity.nodeName, identity.clusterId, nodeName, clusterId));
        }
        try {
            if (!file.isMirrored()) {
                file.save(identity.encode());
            }
        } catch (DiskFullException e) {
            if (stored == null) {
                throw e;
            }
        }
        return identity;
    }

    /** Accepts only an empty directory, or the remains of an interrupted format. */
    private static void checkEmpty(Disk disk, MirroredFile file, List<String> fileNames) throws IOException {
        for (String name : fileNames) {
            if (!FileNames.isAllowedBeforeFormat(name) && !name.equals(file.getFileName(0))) {
                throw new IOException(
                        "data directory %s has no intact identity and is not empty (it contains %s); give the node an empty directory"
                                .formatted(disk, name));
            }
        }
    }

    private byte[] encode() {
        byte[] fields = CODEC.encode(this);
        return ByteBuffer.allocate(1 + fields.length)
                .put(FORMAT_VERSION)
                .put(fields)
                .array();
    }

    private static Identity decode(byte[] bytes) throws IOException {
        int version = bytes.length == 0 ? 0 : bytes[0];
        if (version != FORMAT_VERSION) {
            throw new IOException("data directory has formatVersion=%d, but this program reads formatVersion=%d"
                    .formatted(version, FORMAT_VERSION));
        }
        return CODEC.decode(Arrays.copyOfRange(bytes, 1, bytes.length));
    }

    @Override
    public String toString() {
        return "Identity[clusterId=%s, nodeName=%s, storeId=%s]".formatted(clusterId, nodeName, storeId);
    }
}
