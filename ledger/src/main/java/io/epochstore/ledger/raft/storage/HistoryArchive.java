package io.epochstore.ledger.raft.storage;

import io.epochstore.ledger.raft.rpc.HistoryChunk;
import io.epochstore.ledger.raft.rpc.MemberAddress;
import io.epochstore.ledger.raft.rpc.MemberClient;
import io.epochstore.ledger.raft.rpc.MemberReply;
import io.epochstore.ledger.raft.rpc.MemberRequest;
import io.epochstore.ledger.state.HistoryEntry;
import io.epochstore.ledger.state.LedgerState;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.NavigableSet;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The history that the replicated state no longer holds, in immutable files of {@link #CHUNK_EPOCHS} epochs. Thread-safe.
 *
 * <p>A chunk is written once its last epoch is applied, while the state's window still holds all of it. A member that got
 * its state from a snapshot copies the older chunks from the other members.
 */
public final class HistoryArchive {
    static final int CHUNK_EPOCHS = 1024;

    private static final Logger LOG = LoggerFactory.getLogger(HistoryArchive.class);
    private static final RecordFile<HistoryChunk> FORMAT =
            new RecordFile<>("ledger history file", 0x45534c48, HistoryChunk.class);
    private static final Pattern FILE_NAME = Pattern.compile("(\\d{1,15})\\.history");
    private static final Duration CALL_TIMEOUT = Duration.ofSeconds(1);

    private final Path directory;
    private final NavigableSet<Long> chunkNumbers = new ConcurrentSkipListSet<>();

    /** Those of {@link #chunkNumbers} whose last read failed. They stay listed, so that a read of the history skips none. */
    private final Set<Long> damagedNumbers = ConcurrentHashMap.newKeySet();

    private volatile int clusterVersion;

    public HistoryArchive(Path directory) throws IOException {
        this.directory = Files.createDirectories(directory);
        try (Stream<Path> files = Files.list(directory)) {
            files.map(file -> FILE_NAME.matcher(file.getFileName().toString()))
                    .filter(Matcher::matches)
                    .forEach(name -> chunkNumbers.add(Long.parseLong(name.group(1))));
        }
    }

    /** Writes the complete chunks of {@code state}, and from now on writes every chunk in its committed version. */
    public void archiveState(LedgerState state) throws IOException {
        clusterVersion = state.map().clusterVersion();
        List<HistoryEntry> window = state.recentHistory();
        if (!window.isEmpty()) {
            archiveWindow(window, getChunkNumber(window.getFirst().epoch() + CHUNK_EPOCHS - 1));
        }
    }

    /** Copies every intact chunk unchanged, and so in its own version. */
    public void copyChunks(Path targetDirectory) throws IOException {
        Files.createDirectories(targetDirectory);
        verifyChunks();
        for (long number : listChunkNumbers()) {
            Files.copy(
                    getFile(number),
                    targetDirectory.resolve(getFile(number).getFileName()),
                    StandardCopyOption.REPLACE_EXISTING);
        }
        RecordFile.syncTree(targetDirectory);
    }

    /**
     * For a recovery, writes the chunks that the source lacks with what {@code state} has of them, so that no member
     * expects them from another. Returns whether there were any.
     */
    public boolean recordGaps(LedgerState state) throws IOException {
        archiveState(state);
        boolean hasGaps = !isComplete(state.recentHistory());
        archiveWindow(state.recentHistory(), 0);
        return hasGaps;
    }

    /** Writes the chunks from {@code firstNumber} that end in {@code window} and are not yet on disk. */
    private void archiveWindow(List<HistoryEntry> window, long firstNumber) throws IOException {
        long openNumber = getChunkNumber(window.getLast().epoch() + 1);
        for (long number = firstNumber; number < openNumber; number++) {
            if (!chunkNumbers.contains(number)) {
                long chunkNumber = number;
                writeChunk(
                        number,
                        new HistoryChunk(window.stream()
                                .filter(entry -> getChunkNumber(entry.epoch()) == chunkNumber)
                                .toList()));
            }
        }
    }

    /** Returns up to {@code limit} entries after {@code afterEpoch}, from the archive and then from {@code window}. */
    public List<HistoryEntry> listEntries(List<HistoryEntry> window, long afterEpoch, int limit) throws IOException {
        long windowStart = window.isEmpty() ? 1 : window.getFirst().epoch();
        List<HistoryEntry> entries = new ArrayList<>();
        for (long number : chunkNumbers.tailSet(getChunkNumber(afterEpoch + 1))) {
            if (entries.size() >= limit || afterEpoch + 1 >= windowStart || number > getChunkNumber(windowStart - 1)) {
                break;
            }
            readChunk(number).entries().stream()
                    .filter(entry -> entry.epoch() > afterEpoch && entry.epoch() < windowStart)
                    .forEach(entries::add);
        }
        return Stream.concat(entries.stream(), window.stream().filter(entry -> entry.epoch() > afterEpoch))
                .limit(limit)
                .toList();
    }

    /** Whether every epoch before {@code window} is on disk, and no chunk is known to be damaged. */
    public boolean isComplete(List<HistoryEntry> window) {
        long lastNumber =
                window.isEmpty() ? -1 : getChunkNumber(window.getFirst().epoch() - 1);
        return damagedNumbers.isEmpty()
                && chunkNumbers.headSet(lastNumber, true).size() == lastNumber + 1;
    }

    /** Copies the chunks that {@code member} has and this archive lacks. */
    public void copyMissingChunks(MemberClient client, MemberAddress member) throws IOException {
        for (long number : fetchChunkNumbers(client, member)) {
            if (!chunkNumbers.contains(number) || damagedNumbers.contains(number)) {
                MemberRequest request = new MemberRequest.ReadHistoryChunk(number);
                writeChunk(number, client.callMember(member, request, HistoryChunk.class, CALL_TIMEOUT));
            }
        }
    }

    public static List<Long> fetchChunkNumbers(MemberClient client, MemberAddress member) throws IOException {
        return client.callMember(
                        member, new MemberRequest.ListHistoryChunks(), MemberReply.ChunkNumbers.class, CALL_TIMEOUT)
                .numbers();
    }

    public List<Long> listChunkNumbers() {
        return chunkNumbers.stream()
                .filter(number -> !damagedNumbers.contains(number))
                .toList();
    }

    public HistoryChunk readChunk(long number) throws IOException {
        try {
            HistoryChunk chunk = FORMAT.readRecord(getFile(number));
            damagedNumbers.remove(number);
            return chunk;
        } catch (IOException e) {
            if (chunkNumbers.contains(number)) {
                damagedNumbers.add(number);
            }
            throw e;
        }
    }

    /** Reads every chunk, so that the damaged ones count as missing. */
    public void verifyChunks() {
        for (long number : chunkNumbers) {
            try {
                readChunk(number);
            } catch (IOException e) {
                LOG.warn("cannot read the history from epoch={}: {}", number * CHUNK_EPOCHS + 1, e.toString());
            }
        }
    }

    private synchronized void writeChunk(long number, HistoryChunk chunk) throws IOException {
        FORMAT.writeRecord(getFile(number), chunk, clusterVersion);
        chunkNumbers.add(number);
        damagedNumbers.remove(number);
    }

    private Path getFile(long number) {
        return directory.resolve(String.format(Locale.ROOT, "%08d.history", number));
    }

    /** Epochs start at 1, so chunk 0 holds the epochs 1 to {@link #CHUNK_EPOCHS}. */
    private static long getChunkNumber(long epoch) {
        return Math.floorDiv(epoch - 1, CHUNK_EPOCHS);
    }
}
