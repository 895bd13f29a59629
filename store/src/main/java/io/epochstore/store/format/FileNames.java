package io.epochstore.store.format;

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
    private static final Pattern SEGMENT_OR_SUMMARY = Pattern.compile("([0-9a-f]{7})\\.(?:segment|summary)");
    private static final Pattern BLOB = Pattern.compile("([0-9a-f]{64})-([0-9]{1,11})-([0-9a-f]{1,12})\\.blob");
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

    public static String formatStaged(long uploadId) {
        return uploadId + STAGED_SUFFIX;
    }

    /** The name holds the whole index entry, so that recovery opens none of these files. */
    static String formatBlob(Copy copy) {
        String name = copy.digest() + "-" + copy.size() + "-" + Long.toHexString(copy.sequence()) + ".blob";
        return copy.isVersion1File() ? name : formatBlobDirectory(copy.sequence()) + "/" + name;
    }

    /** Returns the subdirectory for the large blob with {@code sequence}. These names sort as their sequences do. */
    public static String formatBlobDirectory(long sequence) {
        return HexFormat.of().toHexDigits(sequence >>> DIRECTORY_SEQUENCE_BITS, DIRECTORY_DIGIT_COUNT) + ".blobs";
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
        Matcher matcher = BLOB.matcher(name);
        if (!matcher.matches()) {
            return Optional.empty();
        }
        long size = Long.parseLong(matcher.group(2));
        long sequence = Long.parseLong(matcher.group(3), 16);
        boolean isInRoot = directoryName.equals(Disk.ROOT);
        if (!isInRoot
                && HexFormat.fromHexDigitsToLong(directoryName, 0, DIRECTORY_DIGIT_COUNT)
                        != sequence >>> DIRECTORY_SEQUENCE_BITS) {
            return Optional.empty();
        }
        return Optional.of(new Copy(Digest.parse(matcher.group(1)), sequence, size, Copy.NO_SEGMENT, 0, isInRoot));
    }

    private static String formatSegmentId(int segmentId) {
        return HexFormat.of().toHexDigits(segmentId, 7);
    }
}
