package io.epochstore.testkit.disk;

import io.epochstore.core.Digest;
import io.epochstore.core.Limits;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/**
 * Where a file has the bytes of a blob. It is found by the record layout in docs/storage.md, without the store's code: a
 * header ends with the digest, and a chunk of the content follows.
 *
 * @param digestPosition the position of the digest in the first header
 * @param endPosition the position after the last record
 */
record BlobLocation(String fileName, int digestPosition, int endPosition) {
    private static final int HEADER_BYTES = 64;

    static List<BlobLocation> findIntactCopies(Map<String, Inode> files, Digest digest, byte[] content) {
        List<BlobLocation> locations = new ArrayList<>();
        byte[] digestBytes = digest.toBytes();
        files.forEach((name, inode) -> {
            if (!name.endsWith(".segment") && !(name.endsWith(".blob") && name.contains(digest.toString()))) {
                return;
            }
            FileContent file = inode.getContent();
            for (int position = file.findBytes(digestBytes, 0);
                    position >= 0;
                    position = file.findBytes(digestBytes, position + 1)) {
                int endPosition = matchChunks(file, position + Digest.BYTE_COUNT, content);
                if (endPosition >= 0) {
                    locations.add(new BlobLocation(name, position, endPosition));
                }
            }
        });
        return locations;
    }

    /** Returns the position after the last chunk, or -1 if the chunks from {@code start} on differ from {@code content}. */
    private static int matchChunks(FileContent file, int start, byte[] content) {
        int position = start;
        for (int from = 0; from < content.length; from += Limits.CHUNK_BYTES) {
            int to = Math.min(content.length, from + Limits.CHUNK_BYTES);
            position += from == 0 ? 0 : HEADER_BYTES;
            if (!file.matchesBytes(position, content, from, to)) {
                return -1;
            }
            position += to - from;
        }
        return position;
    }
}
