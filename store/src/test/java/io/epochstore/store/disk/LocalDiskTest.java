package io.epochstore.store.disk;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeFalse;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.epochstore.core.FileRange;
import io.epochstore.core.Payload;
import io.epochstore.core.disk.Disk;
import io.epochstore.core.disk.DiskFile;
import io.epochstore.core.process.AlignedBuffers;
import io.epochstore.store.format.FileNames;
import io.netty.buffer.ByteBuf;
import java.io.ByteArrayOutputStream;
import java.io.EOFException;
import java.io.IOException;
import java.lang.management.BufferPoolMXBean;
import java.lang.management.ManagementFactory;
import java.nio.ByteBuffer;
import java.nio.channels.NonWritableChannelException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class LocalDiskTest {
    @TempDir
    Path directory;

    @Test
    @EnabledOnOs(OS.LINUX)
    void releasesIdleRangeDescriptorWithoutBreakingRanges() throws IOException {
        try (LocalDisk disk = LocalDisk.open(directory)) {
            Files.write(directory.resolve("data"), new byte[] {7, 8});
            try (DiskFile file = disk.openFile("data")) {
                FileRange first = file.findCachedRange(0, new byte[0], 2);
                assumeTrue(first != null, "the file system has no non-blocking reads");
                Objects.requireNonNull(first);

                file.closeIdleRangeDescriptor();
                assertThat(first.channelReferences().refCnt()).isEqualTo(2);
                file.closeIdleRangeDescriptor();
                assertThat(first.channelReferences().refCnt()).isOne();

                FileRange second = Objects.requireNonNull(file.findCachedRange(0, new byte[0], 2));
                for (FileRange range : List.of(first, second)) {
                    ByteBuffer content = ByteBuffer.allocate(2);
                    range.channel().read(content, 0);
                    assertThat(content.array()).containsExactly(7, 8);
                    range.channelReferences().release();
                }
            }
        }
    }

    /** Some parts are aligned in memory as in the file, and there are more than one system call takes. */
    @ParameterizedTest
    @ValueSource(ints = {0, 1, 4000, 8192})
    void writesAlignedAndOtherPartsTogether(int startPosition) throws IOException {
        var random = new SplittableRandom(startPosition);
        var expected = new ByteArrayOutputStream();
        expected.write(new byte[startPosition]);
        List<Payload> parts = new ArrayList<>();
        for (int index = 0; index < 160; index++) {
            byte[] bytes = new byte[index % 2 == 0 ? random.nextInt(3) * 2500 : random.nextInt(256 << 10, 300_000)];
            random.nextBytes(bytes);
            if (index % 2 == 0) {
                parts.add(new Payload(bytes));
            } else {
                int offset = (expected.size() + (random.nextInt(8) == 0 ? 1 : 0)) % AlignedBuffers.BLOCK_BYTES;
                ByteBuf buffer = AlignedBuffers.SHARED.allocateBuffer(offset + bytes.length);
                parts.add(new Payload(List.of(buffer.setIndex(offset, offset).writeBytes(bytes))));
            }
            expected.write(bytes);
        }

        try (LocalDisk disk = LocalDisk.open(directory);
                DiskFile file = disk.openOrCreateFile("data")) {
            file.write(startPosition, parts);
        }

        parts.forEach(Payload::release);
        assertThat(Arrays.mismatch(Files.readAllBytes(directory.resolve("data")), expected.toByteArray()))
                .isEqualTo(-1);
    }

    @Test
    @EnabledOnOs(OS.LINUX)
    void readsDoNotUpdateTheInode() throws IOException {
        try (LocalDisk disk = LocalDisk.open(directory)) {
            Path path = Files.write(directory.resolve("data"), new byte[] {7, 8});
            Files.setAttribute(path, "lastAccessTime", FileTime.fromMillis(0));
            try (DiskFile file = disk.openFile("data")) {
                file.read(0, new byte[2]);
                file.bypassCache();
                file.read(0, new byte[2]);
            }
            disk.tryReadUncached(List.of(new Disk.Range("data", 0, 2)), 1, (_, _) -> {});

            assertThat(Files.getAttribute(path, "lastAccessTime")).isEqualTo(FileTime.fromMillis(0));
        }
    }

    @Test
    void readsUnalignedRangesPastTheCache() throws IOException {
        byte[] content = new byte[(3 << 20) + 7];
        new SplittableRandom(1).nextBytes(content);
        try (LocalDisk disk = LocalDisk.open(directory)) {
            Files.write(directory.resolve("data"), content);
            try (DiskFile file = disk.openFile("data")) {
                file.bypassCache();
                for (int position : new int[] {0, 4095, content.length - 3}) {
                    byte[] header = new byte[2];
                    byte[] rest = new byte[content.length - position - header.length];
                    file.read(position, header, rest);
                    assertThat(header).containsExactly(content[position], content[position + 1]);
                    assertThat(Arrays.mismatch(rest, Arrays.copyOfRange(content, position + 2, content.length)))
                            .isEqualTo(-1);
                }
                assertThatThrownBy(() -> file.read(content.length - 1, new byte[2]))
                        .isInstanceOf(EOFException.class);
            }
        }
    }

    @Test
    @EnabledOnOs(OS.LINUX)
    void readsRangesConcurrentlyAndSkipsThoseThatFail() throws IOException {
        byte[] content = new byte[(3 << 20) + 7];
        new SplittableRandom(1).nextBytes(content);
        List<Disk.Range> ranges = List.of(
                new Disk.Range("data", 4095, 2),
                new Disk.Range("absent", 0, 1),
                new Disk.Range("data", content.length - 3, 4),
                new Disk.Range("data", 0, content.length),
                new Disk.Range("data", content.length - 3, 3),
                new Disk.Range("other", 1, 1),
                new Disk.Range("data", 10_000, 70_000));
        Map<Integer, byte[]> bytesByIndex = new HashMap<>();
        try (LocalDisk disk = LocalDisk.open(directory)) {
            Files.write(directory.resolve("data"), content);
            Files.write(directory.resolve("other"), new byte[] {7, 8});
            disk.tryReadUncached(ranges, 2, (bytes, index) -> bytesByIndex.put(index, bytes.toArray()));
        }
        assumeTrue(!bytesByIndex.isEmpty(), "the system has no asynchronous direct reads");
        assertThat(bytesByIndex).containsOnlyKeys(0, 4, 5, 6);
        assertThat(bytesByIndex.get(0)).containsExactly(content[4095], content[4096]);
        assertThat(bytesByIndex.get(4)).isEqualTo(Arrays.copyOfRange(content, content.length - 3, content.length));
        assertThat(bytesByIndex.get(5)).containsExactly(8);
        assertThat(bytesByIndex.get(6)).isEqualTo(Arrays.copyOfRange(content, 10_000, 80_000));
    }

    @ParameterizedTest(name = "prefersNative={0}")
    @ValueSource(booleans = {true, false})
    void writesReadsAndPunchesFile(boolean prefersNative) throws IOException {
        byte[] header = {1, 2, 3};
        byte[] content = new byte[3 << 20];
        new SplittableRandom(1).nextBytes(content);
        byte[] actualHeader = new byte[header.length];
        byte[] actualContent = new byte[content.length];
        try (LocalDisk disk = new LocalDisk(directory.resolve("a/b"), prefersNative && LibC.isSupported());
                DiskFile file = disk.openOrCreateFile("data")) {
            file.write(5, header, new byte[0], content);
            file.sync();
            file.evictCache();
            file.read(5, actualHeader, actualContent);

            assertThat(file.getSize()).isEqualTo(8 + content.length);
            assertThat(actualHeader).isEqualTo(header);
            assertThat(Arrays.mismatch(actualContent, content)).isEqualTo(-1);
            assertThat(file.tryReadCached(file.getSize() - 1, actualHeader)).isFalse();
            assertThatThrownBy(() -> file.read(file.getSize() - 1, actualHeader))
                    .isInstanceOf(EOFException.class);
            assertThatThrownBy(() -> disk.openFile("missing")).isInstanceOf(NoSuchFileException.class);

            boolean isPunched = file.punchHole(0, 4096);
            file.truncate(8);
            file.read(5, actualHeader);
            assertThat(actualHeader).isEqualTo(isPunched ? new byte[3] : header);
            assertThat(file.getSize()).isEqualTo(8);
        }
    }

    @ParameterizedTest(name = "prefersNative={0}")
    @ValueSource(booleans = {true, false})
    void opensFileReadOnlyAndNoticesItsDeletion(boolean prefersNative) throws IOException {
        try (LocalDisk disk = new LocalDisk(directory, prefersNative && LibC.isSupported())) {
            Files.write(directory.resolve("data"), new byte[] {1});
            try (DiskFile file = disk.openFile("data")) {
                file.sync();
                assertThatThrownBy(() -> file.write(0, new byte[] {2}))
                        .isInstanceOfAny(IOException.class, NonWritableChannelException.class);
                assertThat(file.isDeleted()).isFalse();

                disk.deleteFile("data");

                assertThat(file.isDeleted()).isTrue();
            }
        }
    }

    @Test
    @EnabledOnOs(OS.LINUX)
    void keepsLockIdAndRecordButGivesACopyAnotherLockId() throws IOException {
        Path original = directory.resolve("original");
        String lockId;
        try (LocalDisk disk = LocalDisk.open(original)) {
            lockId = disk.getLockId();
            disk.saveLockRecord(new byte[] {1, 2, 3});
            disk.saveLockRecord(new byte[] {4});
        }
        Path copy = Files.createDirectory(directory.resolve("copy"));
        Files.copy(original.resolve(FileNames.LOCK), copy.resolve(FileNames.LOCK));

        try (LocalDisk disk = LocalDisk.open(original);
                LocalDisk copiedDisk = LocalDisk.open(copy)) {
            assertThat(disk.getLockId()).isEqualTo(lockId).isNotEqualTo(copiedDisk.getLockId());
            assertThat(disk.loadLockRecord()).containsExactly(4);
        }
    }

    @Test
    void mixesCachedAndDirectAppendsThatShareBlocks() throws IOException {
        int[] sizes = {100, 1 << 20, 3996, 256 << 10, 300_001, 5, (5 << 20) + 1, 70_000};
        byte[] expected = new byte[Arrays.stream(sizes).sum()];
        new SplittableRandom(2).nextBytes(expected);
        try (LocalDisk disk = LocalDisk.open(directory);
                DiskFile file = disk.openOrCreateFile("data")) {
            int position = 0;
            for (int size : sizes) {
                file.write(position, Arrays.copyOfRange(expected, position, position + size));
                position += size;
                byte[] actual = new byte[position];
                file.read(0, actual);
                assertThat(Arrays.mismatch(actual, Arrays.copyOf(expected, position)))
                        .isEqualTo(-1);
            }
            file.sync();
            file.evictCache();
        }

        assertThat(Arrays.mismatch(Files.readAllBytes(directory.resolve("data")), expected))
                .isEqualTo(-1);
    }

    @Test
    void refusesForeignDirectoryWithoutTouchingIt() throws IOException {
        Files.writeString(directory.resolve("notes.txt"), "text");

        assertThatThrownBy(() -> LocalDisk.open(directory)).hasMessageContaining("notes.txt");
        assertThat(directory.toFile().list()).containsExactly("notes.txt");
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 4095, (2 << 20) - 57})
    @EnabledOnOs(OS.LINUX)
    void cachesALargeReadOnlyAtItsSecondMiss(int position) throws IOException {
        byte[] content = new byte[(3 << 20) + 7];
        new SplittableRandom(1).nextBytes(content);
        int length = 1 << 20;
        try (LocalDisk disk = LocalDisk.open(directory);
                DiskFile file = disk.openOrCreateFile("data")) {
            file.write(0, content);
            file.sync();
            file.evictCache();
            assumeFalse(file.isCached(position, length), "the file system has no device");

            for (boolean isRepeated : List.of(false, true)) {
                byte[] header = new byte[64];
                ByteBuf bytes = file.readToBuffer(position, header, length);

                assertThat(header).isEqualTo(Arrays.copyOfRange(content, position, position + header.length));
                assertThat(bytes.nioBuffer()).isEqualTo(ByteBuffer.wrap(content, position + header.length, length));
                assertThat(bytes.release()).isTrue();
                assertThat(file.isCached(position, length)).isEqualTo(isRepeated);
            }
            file.evictCache();
            assertThatThrownBy(() -> file.readToBuffer(content.length - length + 1, new byte[0], length))
                    .isInstanceOf(EOFException.class);
        }
    }

    @Test
    void locksDirectoryAgainstThisAndOtherProcesses() throws Exception {
        try (LocalDisk _ = LocalDisk.open(directory)) {
            assertThatThrownBy(() -> LocalDisk.open(directory)).hasMessageContaining("in use");
            assertThat(openInOtherProcess()).contains("in use by another process");
        }
        LocalDisk.open(directory).close();
    }

    private String openInOtherProcess() throws Exception {
        String java = Path.of(System.getProperty("java.home"), "bin", "java").toString();
        Process process = new ProcessBuilder(
                        java,
                        "-cp",
                        System.getProperty("java.class.path"),
                        Opener.class.getName(),
                        directory.toString())
                .redirectErrorStream(true)
                .start();
        String output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
        process.waitFor();
        return output;
    }

    /** The second process. */
    static final class Opener {
        private Opener() {}

        static void main(String[] arguments) throws IOException {
            LocalDisk.open(Path.of(arguments[0])).close();
        }
    }

    /** Only a collection would free the buffers of a thread that has ended, and a node may run none for hours. */
    @Test
    void reusesTheNativeBuffersOfThreadsThatHaveEnded() throws Exception {
        BufferPoolMXBean directPool = ManagementFactory.getPlatformMXBeans(BufferPoolMXBean.class).stream()
                .filter(pool -> pool.getName().equals("direct"))
                .findFirst()
                .orElseThrow();
        byte[] content = new byte[200 << 10];
        try (LocalDisk disk = LocalDisk.open(directory);
                DiskFile file = disk.openOrCreateFile("segment")) {
            long startBytes = directPool.getMemoryUsed();
            for (int index = 0; index < 100; index++) {
                var write = new FutureTask<>(() -> {
                    file.write(0, content);
                    return true;
                });
                Thread.ofPlatform().start(write).join();
                write.get();
            }

            assertThat(directPool.getMemoryUsed() - startBytes).isLessThan(8 << 20);
        }
    }

    @Test
    void closesTheFilesThatAnAbandonedStoreLeftOpen() throws IOException {
        assumeTrue(LibC.isSupported());
        DiskFile file;
        try (LocalDisk disk = LocalDisk.open(directory)) {
            file = disk.openOrCreateFile("abandoned");
        }

        assertThatThrownBy(file::sync).isInstanceOf(IOException.class);
    }
}
