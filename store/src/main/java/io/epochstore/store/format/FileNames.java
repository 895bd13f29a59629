package io.epochstore.store.format;

import io.epochstore.core.Claim;
import io.epochstore.core.Digest;
import io.epochstore.core.disk.Disk;
import java.util.HexFormat;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The names of the files in a data directory. */
public final class FileNames {
    public static final String LOCK = "epochstore.lock";
    public static final String IDENTITY = "identity";
    public static final String CHECKPOINT = "checkpoint";
    public static final String METADATA = "metadata";
    public static final String COMMIT_RANGE = "commit-range";

    private static final String STAGED_SUFFIX = ".staged";
    private static final String BLOB_SUFFIX = ".blob";
    private static final String CHUNK_HASHES_SUFFIX = ".hashes";
    private static final int DIGEST_DIGIT_COUNT = 2 * Digest.BYTE_COUNT;
    private static final int MAX_SIZE_DIGIT_COUNT = 11;
    private static final int MAX_SEQUENCE_DIGIT_COUNT = 12;
    private static final Pattern SEGMENT_OR_SUMMARY = Pattern.compile("([0-9a-f]{7})\\.(?:segment|summary)");
    private static final Pattern BLOB_DIRECTORY = Pattern.compile("[0-9a-f]{9}\\.blobs");
    private static final int DIRECTORY_DIGIT_COUNT = 9;

    /** Sequences that differ only in this many low bits share a subdirectory. */
    private static final int DIRECTORY_SEQUENCE_BITS = 14;

    private FileNames() {}

    public static String formatSegment(int segmentId) {
        return formatSegmentId(segmentId) + ".segment";
    }

    public static String formatSummary(int segmentId) {
        return formatSegmentId(segmentId) + ".summary";
    }

    public static String formatRemovedDigests(int segmentId) {
        return formatSegmentId(segmentId) + ".removed";
    }

    public static String formatStaged(long uploadId) {
        return uploadId + STAGED_SUFFIX;
    }

    /** The name holds the whole index entry, so that recovery opens none of these files. */
    static String formatBlob(Copy copy) {
        Claim claim = copy.fileClaim();
        String claimPart = claim.isDefault() ? "" : "-" + claim.namespaceId() + "-" + claim.generation();
        String name =
                copy.digest() + "-" + copy.size() + "-" + Long.toHexString(copy.sequence()) + claimPart + BLOB_SUFFIX;
        return copy.isVersion1File() ? name : formatBlobDirectory(copy.sequence()) + "/" + name;
    }

    /** Returns the subdirectory for the large blob with {@code sequence}. These names sort as their sequences do. */
    public static String formatBlobDirectory(long sequence) {
        return HexFormat.of().toHexDigits(sequence >>> DIRECTORY_SEQUENCE_BITS, DIRECTORY_DIGIT_COUNT) + ".blobs";
    }

    public static String formatChunkHashes(String blobName) {
        return blobName + CHUNK_HASHES_SUFFIX;
    }

    public static boolean isChunkHashes(String name) {
        return name.endsWith(BLOB_SUFFIX + CHUNK_HASHES_SUFFIX);
    }

    /** The inverse of {@link #formatChunkHashes}. */
    public static String getHashedBlobName(String chunkHashesName) {
        return chunkHashesName.substring(0, chunkHashesName.length() - CHUNK_HASHES_SUFFIX.length());
    }

    public static boolean isBlobDirectory(String name) {
        return BLOB_DIRECTORY.matcher(name).matches();
    }

    public static boolean isStaged(String name) {
        return name.endsWith(STAGED_SUFFIX);
    }

    /** Returns whether a directory that was never formatted may contain {@code name}. */
    public static boolean isAllowedBeforeFormat(String name) {
        return name.equals(LOCK) || name.equals("lost+found");
    }

    /** Returns the ID in the name of a segment or of its summary. */
    public static OptionalInt parseSegmentId(String name) {
        Matcher matcher = SEGMENT_OR_SUMMARY.matcher(name);
        return matcher.matches() ? OptionalInt.of(Integer.parseInt(matcher.group(1), 16)) : OptionalInt.empty();
    }

    /** Returns the copy in a file, unless {@code name} is not that of a blob which belongs in {@code directoryName}. */
    public static Optional<Copy> parseBlob(String directoryName, String name) {
        // A regular expression took a quarter of the CPU time of a start with millions of files.
        int sizeEnd = name.indexOf('-', DIGEST_DIGIT_COUNT + 1);
        int claimStart = name.indexOf('-', sizeEnd + 1);
        int suffixStart = name.length() - BLOB_SUFFIX.length();
        int sequenceEnd = claimStart < 0 ? suffixStart : claimStart;
        if (sizeEnd < 0
                || !name.endsWith(BLOB_SUFFIX)
                || name.charAt(DIGEST_DIGIT_COUNT) != '-'
                || sizeEnd - DIGEST_DIGIT_COUNT - 1 > MAX_SIZE_DIGIT_COUNT
                || sequenceEnd - sizeEnd - 1 > MAX_SEQUENCE_DIGIT_COUNT) {
            return Optional.empty();
        }
        try {
            Digest digest = Digest.parse(name.substring(0, DIGEST_DIGIT_COUNT));
            long size = Long.parseUnsignedLong(name, DIGEST_DIGIT_COUNT + 1, sizeEnd, 10);
            long sequence = Long.parseUnsignedLong(name, sizeEnd + 1, sequenceEnd, 16);
            Claim claim = claimStart < 0 ? Claim.DEFAULT : parseClaim(name, claimStart + 1, suffixStart);
            boolean isInRoot = directoryName.equals(Disk.ROOT);
            boolean isInExpectedDirectory = isInRoot
                    || HexFormat.fromHexDigitsToLong(directoryName, 0, DIRECTORY_DIGIT_COUNT)
                            == sequence >>> DIRECTORY_SEQUENCE_BITS;
            return isInExpectedDirectory && sequence > 0
                    ? Optional.of(Copy.createInFile(digest, sequence, size, claim, isInRoot))
                    : Optional.empty();
        } catch (IllegalArgumentException e) {
            return Optional.empty();
        }
    }

    private static Claim parseClaim(String name, int start, int end) {
        int namespaceEnd = name.indexOf('-', start);
        if (namespaceEnd < 0) {
            throw new IllegalArgumentException("name=%s has no generation".formatted(name));
        }
        return new Claim(
                Long.parseUnsignedLong(name, start, namespaceEnd, 10),
                Long.parseUnsignedLong(name, namespaceEnd + 1, end, 10));
    }

    private static String formatSegmentId(int segmentId) {
        return HexFormat.of().toHexDigits(segmentId, 7);
    }
}
