package io.epochstore.client.mirror;

import io.epochstore.client.TemporaryFiles;
import io.epochstore.client.tree.ContentWriter;
import io.epochstore.client.tree.LocalFiles;
import io.epochstore.client.tree.TaskGroup;
import io.epochstore.core.Digest;
import io.epochstore.core.ListedBlob;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.DirectoryIteratorException;
import java.nio.file.DirectoryStream;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.nio.file.attribute.FileAttribute;
import java.nio.file.attribute.PosixFilePermission;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.function.LongConsumer;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * A backup in a file system: each blob is the file {@code XX/DIGEST}, where {@code XX} are the digest's first two digits. A file gets that
 * name only once its verified content is durable, so a crash needs no recovery. The {@link BackupIndex} shows which files were lost.
 */
public final class BlobDirectory extends BlobCollection {
    /** An empty file that tells a backup from a mistyped path, or from a mount point without its file system. */
    private static final String MARKER_NAME = "epochstore-mirror-1";

    /** The digests that the source has purged, one in each line. A restore skips their files. */
    private static final String PURGED_NAME = "epochstore-purged";

    static final int PREFIX_COUNT = 256;
    private static final int MIN_PAGE_BLOB_COUNT = 4096;
    private static final int MAX_CONCURRENT_READS = 16;
    private static final Pattern BLOB_NAME = Pattern.compile("[0-9a-f]{64}");

    /** The directory holds what only a token could read. */
    private static final Set<PosixFilePermission> DIRECTORY_PERMISSIONS = PosixFilePermissions.fromString("rwx------");

    private static final FileAttribute<?> FILE_PERMISSIONS =
            PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------"));

    private final Path root;

    /** Identifies the file system. An open descriptor would keep it from being unmounted. */
    private final Map<String, Object> markerAttributes;

    private final Set<Path> preparedDirectories = ConcurrentHashMap.newKeySet();
    private final Set<Digest> purgedDigests = new ConcurrentSkipListSet<>();

    /** For each prefix, the number of files that this run has found or written. */
    private final AtomicLongArray confirmedCounts = new AtomicLongArray(PREFIX_COUNT);

    private volatile RereadPolicy rereads = new RereadPolicy(0, null);
    private volatile UnlistedFiles unlistedFiles = new UnlistedFiles(_ -> Set.of());

    private BlobDirectory(Path root) throws IOException {
        this.root = root;
        markerAttributes = readMarkerAttributes();
    }

    /** Opens a directory that a mirror has written. */
    public static BlobDirectory openDirectory(Path root) throws IOException {
        if (!Files.exists(root.resolve(MARKER_NAME))) {
            throw new FileSystemException(
                    root.toString(),
                    null,
                    "not a mirror's directory, since it lacks the file %s. A namespace is written ns:NAME"
                            .formatted(MARKER_NAME));
        }
        return new BlobDirectory(root);
    }

    /** As {@link #openDirectory}, but first initializes an absent or empty directory, unless its disk is not mounted. */
    public static BlobDirectory createDirectory(Path root) throws IOException {
        if (!Files.exists(root.resolve(MARKER_NAME))) {
            MountTable.checkMounted(
                    LocalFiles.resolveRealPath(root), MountTable.CONFIGURED_MOUNTS, MountTable.PRESENT_MOUNTS);
        }
        if (!Files.isDirectory(root)) {
            Files.createDirectories(root);
            Files.setPosixFilePermissions(root, DIRECTORY_PERMISSIONS);
        }
        if (Set.of(Path.of("lost+found")).containsAll(LocalFiles.listNames(root))) {
            Files.write(root.resolve(MARKER_NAME), new byte[0]);
            syncFile(root);
            syncFile(root.resolve(".."));
        }
        return openDirectory(root);
    }

    /** Also lists the blobs of the index whose files are gone, so that each fails unless the target has it. */
    @Override
    void listBlobs(PageVisitor visitor, MirrorTracker tracker) throws IOException {
        readPurgedDigests(tracker);
        try (BackupIndex index = new BackupIndex(root)) {
            if (!index.exists()) {
                tracker.addNotice("%s has no index, so a file that was deleted from it is not noticed".formatted(root));
            }
            List<ListedBlob> blobs = new ArrayList<>();
            for (int prefix = 0; prefix < PREFIX_COUNT; prefix++) {
                Set<Digest> digests = listPrefix(prefix, tracker);
                digests.addAll(index.readDigests(prefix));
                digests.forEach(digest -> blobs.add(new ListedBlob(digest, readSize(digest))));
                checkAvailable();
                if (blobs.size() >= MIN_PAGE_BLOB_COUNT || prefix == PREFIX_COUNT - 1) {
                    visitor.visitPage(List.copyOf(blobs));
                    blobs.clear();
                }
            }
            String damage = index.findDamage();
            if (damage != null) {
                tracker.addFailure(damage + ", so a file that was deleted is not noticed");
            }
        }
    }

    @Override
    List<ListedBlob> findMissing(List<ListedBlob> blobs, boolean shouldVerify, MirrorTracker tracker)
            throws IOException {
        Set<ListedBlob> presentBlobs = ConcurrentHashMap.newKeySet();
        try (TaskGroup reads = new TaskGroup(MAX_CONCURRENT_READS)) {
            for (ListedBlob blob : blobs) {
                // Another cluster may have purged it. The source's own purges are added afterwards.
                purgedDigests.remove(blob.digest());
                checkOnlyCopies(unlistedFiles.advanceTo(blob.digest()), shouldVerify, reads, tracker);
                reads.submitTask(() -> {
                    if (checkFile(blob, shouldVerify, tracker)) {
                        presentBlobs.add(blob);
                        confirmedCounts.incrementAndGet(blob.digest().getPartition(Byte.SIZE));
                    }
                });
            }
            reads.awaitTasks();
        }
        checkAvailable();
        return blobs.stream().filter(blob -> !presentBlobs.contains(blob)).toList();
    }

    @Override
    Set<Digest> getPurgedDigests() {
        return purgedDigests;
    }

    /** The paths of an unmounted file system lead to the one below it, where every file seems absent. */
    @Override
    void checkAvailable() throws IOException {
        try {
            if (readMarkerAttributes().equals(markerAttributes)) {
                return;
            }
        } catch (NoSuchFileException _) {
            // The same error follows.
        }
        throw new FileSystemException(
                root.toString(),
                null,
                "the file %s has gone or changed during the run; check that the file system is mounted"
                        .formatted(MARKER_NAME));
    }

    @Override
    byte[] readBytes(ListedBlob blob) throws IOException {
        return Files.readAllBytes(getBlobPath(blob.digest()));
    }

    @Override
    FileChannel openFile(ListedBlob blob, LongConsumer byteListener) throws IOException {
        return FileChannel.open(getBlobPath(blob.digest()));
    }

    Path getBlobPath(Digest digest) {
        return getPrefixPath(digest.getPartition(Byte.SIZE)).resolve(digest.toString());
    }

    /** Precedes a run that has this directory as its target. */
    void startBackup(MirrorTracker tracker) throws IOException {
        preparedDirectories.clear();
        // The listing for the index reports the failures.
        unlistedFiles = new UnlistedFiles(prefix -> listPrefix(prefix, new MirrorTracker(_ -> {})));
        readPurgedDigests(tracker);
        try (BackupIndex index = new BackupIndex(root)) {
            if (!index.exists()) {
                tracker.addNotice("%s has no index of an earlier backup".formatted(root));
            }
            rereads = new RereadPolicy(
                    index.getRereadPrefix(),
                    index.exists() ? Files.getLastModifiedTime(root.resolve(BackupIndex.FILE_NAME)) : null);
        }
        for (int prefix = 0; prefix < PREFIX_COUNT; prefix++) {
            confirmedCounts.set(prefix, 0);
            restrictDirectory(getPrefixPath(prefix));
        }
    }

    /** {@code writer} verifies what it writes. The name is durable after {@link #finishBackup}. */
    void writeBlob(Digest digest, ContentWriter writer) throws IOException {
        prepareDirectory(getPrefixPath(digest.getPartition(Byte.SIZE)));
        writeFile(getBlobPath(digest), writer);
        confirmedCounts.incrementAndGet(digest.getPartition(Byte.SIZE));
    }

    /** Adds to the digests that no restore copies. */
    void savePurgedDigests(Set<Digest> digests) throws IOException {
        purgedDigests.addAll(digests);
        checkAvailable();
        if (!purgedDigests.isEmpty() || Files.exists(root.resolve(PURGED_NAME))) {
            writeFile(
                    root.resolve(PURGED_NAME),
                    channel -> BackupIndex.writeDigests(Channels.newOutputStream(channel), purgedDigests));
        }
    }

    /** Makes the names durable, also those that a killed run has left unsynced, and replaces the index. */
    void finishBackup(boolean shouldVerify, MirrorTracker tracker) throws IOException {
        try (TaskGroup reads = new TaskGroup(MAX_CONCURRENT_READS)) {
            while (!unlistedFiles.isFinished()) {
                checkOnlyCopies(unlistedFiles.advanceTo(null), shouldVerify, reads, tracker);
            }
            reads.awaitTasks();
        }
        try (TaskGroup syncs = new TaskGroup(MAX_CONCURRENT_READS)) {
            for (int prefix = 0; prefix < PREFIX_COUNT; prefix++) {
                Path directory = getPrefixPath(prefix);
                if (Files.exists(directory)) {
                    syncs.submitTask(() -> syncPrefix(directory, tracker));
                }
            }
            syncs.awaitTasks();
        }
        checkAvailable();
        LocalFiles.listNames(root).forEach(name -> TemporaryFiles.deleteIfAbandoned(root.resolve(name)));
        boolean isComplete = !tracker.hasFailures();
        writeFile(root.resolve(BackupIndex.FILE_NAME), channel -> writeIndex(channel, isComplete, tracker));
        syncFile(root);
        checkAvailable();
        for (Digest digest : purgedDigests) {
            if (Files.exists(getBlobPath(digest))) {
                tracker.addNotice("the source has purged %s, which no restore copies; delete the file %s"
                        .formatted(digest, getBlobPath(digest)));
            }
        }
    }

    /** A lost file stays in the index unless the run {@code isComplete}, which shows that the source no longer has its blob. */
    private void writeIndex(FileChannel channel, boolean isComplete, MirrorTracker tracker) throws IOException {
        OutputStream output = new BufferedOutputStream(Channels.newOutputStream(channel));
        BackupIndex.writeHeader(output, rereads.getNextPrefix());
        try (BackupIndex oldIndex = new BackupIndex(root)) {
            for (int prefix = 0; prefix < PREFIX_COUNT; prefix++) {
                Set<Digest> digests = listPrefix(prefix, tracker);
                boolean isIntact = digests.size() >= confirmedCounts.get(prefix);
                if (!isIntact) {
                    tracker.addFailure("%s has lost files during the run".formatted(getPrefixPath(prefix)));
                }
                for (Digest digest : oldIndex.readDigests(prefix)) {
                    if (!isComplete || !isIntact || !Files.notExists(getBlobPath(digest))) {
                        digests.add(digest);
                    } else if (!purgedDigests.contains(digest)) {
                        tracker.addFailure("%s was deleted since the last run, and the source no longer has it"
                                .formatted(getBlobPath(digest)));
                    }
                }
                digests.removeIf(purgedDigests::contains);
                BackupIndex.writeDigests(output, digests);
            }
        }
        BackupIndex.writeTrailer(output);
        output.flush();
    }

    /** Returns a mutable, sorted set. */
    private Set<Digest> listPrefix(int prefix, MirrorTracker tracker) throws IOException {
        Path directory = getPrefixPath(prefix);
        Set<Digest> digests = new TreeSet<>();
        // A dangling link, as to an unmounted disk, must fail the listing.
        if (Files.notExists(directory, LinkOption.NOFOLLOW_LINKS)) {
            return digests;
        }
        try (DirectoryStream<Path> files = Files.newDirectoryStream(directory)) {
            for (Path file : files) {
                String name = file.getFileName().toString();
                if (BLOB_NAME.matcher(name).matches() && name.startsWith(formatPrefix(prefix))) {
                    digests.add(Digest.parse(name));
                }
            }
        } catch (IOException | DirectoryIteratorException e) {
            checkAvailable();
            tracker.addFailure("cannot list %s: %s".formatted(directory, e));
        }
        return digests;
    }

    /** Returns 0 for a file that cannot be accessed, whose read then fails and names it. */
    private long readSize(Digest digest) {
        try {
            return Files.size(getBlobPath(digest));
        } catch (IOException _) {
            return 0;
        }
    }

    private void readPurgedDigests(MirrorTracker tracker) {
        Path file = root.resolve(PURGED_NAME);
        purgedDigests.clear();
        try (Stream<String> lines = Files.lines(file, StandardCharsets.ISO_8859_1)) {
            lines.map(String::strip).filter(line -> !line.isEmpty()).forEach(line -> {
                if (BLOB_NAME.matcher(line).matches()) {
                    purgedDigests.add(Digest.parse(line));
                } else {
                    tracker.addFailure("%s has a line that is no digest; repeat every purge".formatted(file));
                }
            });
        } catch (NoSuchFileException _) {
            // Nothing was purged.
        } catch (IOException | UncheckedIOException e) {
            tracker.addFailure("cannot read %s: %s; repeat every purge".formatted(file, e));
        }
    }

    private Map<String, Object> readMarkerAttributes() throws IOException {
        return Files.readAttributes(root.resolve(MARKER_NAME), "unix:dev,lastModifiedTime");
    }

    /** Before a run's first write to {@code directory}, creates it, and deletes the temporary files of a killed run. */
    private void prepareDirectory(Path directory) throws IOException {
        if (preparedDirectories.contains(directory)) {
            return;
        }
        if (!Files.isDirectory(directory)) {
            checkAvailable();
            Files.createDirectories(directory, PosixFilePermissions.asFileAttribute(DIRECTORY_PERMISSIONS));
        }
        if (preparedDirectories.add(directory)) {
            LocalFiles.listNames(directory).forEach(name -> TemporaryFiles.deleteIfAbandoned(directory.resolve(name)));
        }
    }

    /** Release 0.4.0 created the directories with the umask. One that only a group can read is left as its owner has set it. */
    private static void restrictDirectory(Path directory) {
        try {
            if (Files.getPosixFilePermissions(directory).contains(PosixFilePermission.OTHERS_EXECUTE)) {
                Files.setPosixFilePermissions(directory, DIRECTORY_PERMISSIONS);
            }
        } catch (IOException _) {
            // It is absent, belongs to another user, or is on a file system without modes.
        }
    }

    private static void writeFile(Path file, ContentWriter writer) throws IOException {
        TemporaryFiles.replaceEntry(file, temporaryPath -> {
            try (FileChannel channel = TemporaryFiles.createLockedFile(temporaryPath, FILE_PERMISSIONS)) {
                writer.writeContent(channel);
                channel.force(/* metaData= */ false);
            }
        });
    }

    private static void syncPrefix(Path directory, MirrorTracker tracker) {
        try {
            syncFile(directory);
        } catch (IOException e) {
            tracker.addFailure("cannot sync %s: %s".formatted(directory, e));
        }
    }

    /** Whether the file of {@code blob} needs no copy. */
    private boolean checkFile(ListedBlob blob, boolean shouldVerify, MirrorTracker tracker) {
        Path path = getBlobPath(blob.digest());
        // This test spares an absent file an exception.
        if (!Files.isRegularFile(path)) {
            return false;
        }
        BasicFileAttributes attributes;
        try {
            attributes = Files.readAttributes(path, BasicFileAttributes.class);
        } catch (IOException _) {
            return false;
        }
        if (attributes.size() == blob.size()
                && !shouldVerify
                && !rereads.shouldReread(blob, attributes.lastModifiedTime())) {
            tracker.addUnreadBlobs(1);
            return true;
        }
        boolean isIntact = attributes.size() == blob.size() && isIntact(blob);
        if (!isIntact) {
            tracker.addNotice("%s is damaged, and is copied again".formatted(path));
        }
        return isIntact;
    }

    /** No run can replace a damaged file whose blob the source no longer has. */
    private void checkOnlyCopies(List<Digest> digests, boolean shouldVerify, TaskGroup reads, MirrorTracker tracker)
            throws IOException {
        for (Digest digest : digests) {
            reads.submitTask(() -> {
                if (!purgedDigests.contains(digest) && isOnlyCopyDamaged(digest, shouldVerify, tracker)) {
                    tracker.addFailure(
                            "%s is damaged, and the source has not listed its blob; restore or delete the file"
                                    .formatted(getBlobPath(digest)));
                }
            });
        }
    }

    /** The index reports a file that is gone. */
    private boolean isOnlyCopyDamaged(Digest digest, boolean shouldVerify, MirrorTracker tracker) {
        BasicFileAttributes attributes;
        try {
            attributes = Files.readAttributes(getBlobPath(digest), BasicFileAttributes.class);
        } catch (IOException e) {
            return !(e instanceof NoSuchFileException);
        }
        var blob = new ListedBlob(digest, attributes.size());
        if (!shouldVerify && !rereads.shouldReread(blob, attributes.lastModifiedTime())) {
            tracker.addUnreadBlobs(1);
            return false;
        }
        return !isIntact(blob);
    }

    /** An unreadable file is replaced like a damaged one. */
    private boolean isIntact(ListedBlob blob) {
        try {
            return LocalFiles.computeDigest(getBlobPath(blob.digest())).equals(blob.digest());
        } catch (IOException e) {
            return false;
        }
    }

    private Path getPrefixPath(int prefix) {
        return root.resolve(formatPrefix(prefix));
    }

    private static String formatPrefix(int prefix) {
        return HexFormat.of().toHexDigits((byte) prefix);
    }

    private static void syncFile(Path path) throws IOException {
        try (FileChannel channel = FileChannel.open(path)) {
            channel.force(/* metaData= */ true);
        }
    }
}
