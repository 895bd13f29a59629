package io.epochstore.client.tree;

import io.epochstore.client.TemporaryFiles;
import io.epochstore.client.tree.RestorePlan.Deletion;
import io.epochstore.client.tree.RestorePlan.DirectoryPlan;
import io.epochstore.client.tree.RestorePlan.Step;
import io.epochstore.core.process.CFunction;
import java.io.File;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFileAttributes;
import java.util.ArrayList;
import java.util.List;

/**
 * Compares the peak usage of a {@link RestorePlan} with the free space, in whole blocks. A replaced file keeps its blocks until its
 * replacement is complete, and frees none if it has another hard link.
 */
final class SpaceCheck {
    private static final int MAX_BLOCK_BYTES = 4096;

    /** The space of a file that is written over an older one. */
    private record Replacement(long newBytes, long oldBytes) {}

    private final long blockBytes;
    private final List<Replacement> replacements = new ArrayList<>();
    private long growthBytes;

    private SpaceCheck(long blockBytes) {
        this.blockBytes = blockBytes;
    }

    /**
     * Throws unless {@code plan} fits. That would be wrong for clones.
     *
     * @return how many files may be written at once, up to {@code maxFileCount}
     */
    static int computeConcurrency(RestorePlan plan, int maxFileCount) throws IOException {
        File directory = plan.getRootPath().toFile();
        // Some FUSE file systems report no figures.
        if (directory.getTotalSpace() == 0) {
            return maxFileCount;
        }
        long freeBytes =
                System.getProperty("user.name").equals("root") ? directory.getFreeSpace() : directory.getUsableSpace();
        SpaceCheck check = new SpaceCheck(getBlockBytes(plan.getRootPath()));
        if (check.sumNewBytes(plan.getRoot()) <= freeBytes) {
            return maxFileCount;
        }
        check.addDirectory(plan.getRoot(), plan.getRootPath());
        long[] overlaps = check.replacements.stream()
                .mapToLong(file -> Math.min(file.newBytes, file.oldBytes))
                .sorted()
                .toArray();
        long peakBytes = check.growthBytes;
        for (int fileCount = 0; fileCount < maxFileCount; fileCount++) {
            peakBytes += fileCount < overlaps.length ? overlaps[overlaps.length - 1 - fileCount] : 0;
            if (peakBytes > freeBytes && fileCount > 0) {
                return fileCount;
            }
            if (peakBytes > freeBytes) {
                throw new FileSystemException(
                        plan.getRootPath().toString(),
                        null,
                        "the update needs %d more bytes, and %d bytes are free. Nothing has changed"
                                .formatted(peakBytes, freeBytes));
            }
        }
        return maxFileCount;
    }

    /** Network file systems report their transfer size as the block size, so a larger one than a page is not believed. */
    private static long getBlockBytes(Path path) {
        try {
            return Math.clamp(Files.getFileStore(path).getBlockSize(), 1, MAX_BLOCK_BYTES);
        } catch (IOException _) {
            return MAX_BLOCK_BYTES;
        }
    }

    private long sumNewBytes(DirectoryPlan plan) {
        return plan.steps().stream()
                .mapToLong(step -> computeNewBytes(step) + (step.children == null ? 0 : sumNewBytes(step.children)))
                .sum();
    }

    private long computeNewBytes(Step step) {
        if (step.action == null) {
            return 0;
        }
        return step.entry instanceof TreeEntry.File file ? roundToBlocks(file.size()) : blockBytes;
    }

    /** Files are written in any order, so one that shrinks makes no room for the others. Deletions come first. */
    private void addDirectory(DirectoryPlan plan, Path path) throws IOException {
        for (Deletion deletion : plan.deletions()) {
            growthBytes -= sumFreedBytes(path.resolve(deletion.name()));
        }
        for (Path name : plan.temporaryNames()) {
            growthBytes -= TemporaryFiles.isAbandoned(path.resolve(name)) ? sumFreedBytes(path.resolve(name)) : 0;
        }
        for (Step step : plan.steps()) {
            Path child = OutputDirectory.resolveName(path, step.entry.name());
            long newBytes = computeNewBytes(step);
            long oldBytes = step.action == TreeChange.Action.REPLACE ? sumFreedBytes(child) : 0;
            growthBytes += Math.max(newBytes - oldBytes, 0);
            if (oldBytes > 0) {
                replacements.add(new Replacement(newBytes, oldBytes));
            }
            if (step.children != null) {
                addDirectory(step.children, child);
            }
        }
    }

    private long sumFreedBytes(Path path) throws IOException {
        PosixFileAttributes attributes = LocalFiles.findAttributes(path);
        long freedBytes = 0;
        if (attributes != null && attributes.isDirectory()) {
            for (Path name : LocalFiles.listNames(path)) {
                freedBytes += sumFreedBytes(path.resolve(name));
            }
        } else if (attributes != null
                && attributes.isRegularFile()
                && Files.getAttribute(path, "unix:nlink", LinkOption.NOFOLLOW_LINKS)
                        .equals(1)) {
            freedBytes = Math.min(roundToBlocks(attributes.size()), Statx.readAllocatedBytes(path));
        }
        return freedBytes;
    }

    private long roundToBlocks(long byteCount) {
        return Math.ceilDiv(byteCount, blockBytes) * blockBytes;
    }

    /** Java has no attribute for the blocks of a sparse file. */
    private static final class Statx {
        private static final CFunction STATX = new CFunction("statx");
        private static final int AT_FDCWD = -100;
        private static final int AT_SYMLINK_NOFOLLOW = 0x100;
        private static final int STATX_BLOCKS = 0x400;
        private static final int STRUCT_BYTES = 256;
        private static final int BLOCKS_OFFSET = 48;
        private static final int SECTOR_BYTES = 512;

        /** Returns {@link Long#MAX_VALUE} if the size is unknown. */
        static long readAllocatedBytes(Path file) {
            if (!STATX.isSupported() || !PathEncoding.isDecodable(file)) {
                return Long.MAX_VALUE;
            }
            try (Arena arena = Arena.ofConfined()) {
                long pathAddress = arena.allocateFrom(file.toString(), PathEncoding.CHARSET)
                        .address();
                MemorySegment status = arena.allocate(STRUCT_BYTES, Long.BYTES);
                return STATX.call(AT_FDCWD, pathAddress, AT_SYMLINK_NOFOLLOW, STATX_BLOCKS, status.address()) < 0
                        ? Long.MAX_VALUE
                        : status.get(ValueLayout.JAVA_LONG, BLOCKS_OFFSET) * SECTOR_BYTES;
            }
        }
    }
}
