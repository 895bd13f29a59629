package io.epochstore.ledger.raft.ratis;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.server.RaftServerConfigKeys.Log.CorruptionPolicy;
import org.apache.ratis.server.raftlog.segmented.LogSegment;
import org.apache.ratis.server.raftlog.segmented.LogSegmentPath;
import org.apache.ratis.server.raftlog.segmented.SegmentedRaftLogFormat;
import org.apache.ratis.thirdparty.com.google.protobuf.CodedInputStream;
import org.apache.ratis.thirdparty.com.google.protobuf.CodedOutputStream;
import org.apache.ratis.util.SizeInBytes;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Removes an append that a crash interrupted. Ratis ignores one only at the end of the file, but it preallocates the open
 * segment with zeros, so there it sees a checksum error and refuses to start. One power loss can do that to a majority.
 *
 * <p>An entry with an unwritten sector was never synced, or else the disk is an old one, which {@code Admission} assumes
 * at every start. Other damage is left for Ratis to refuse.
 */
final class TornLogTail {
    private static final Logger LOG = LoggerFactory.getLogger(TornLogTail.class);
    private static final int SECTOR_BYTES = 512;

    private TornLogTail() {}

    static void truncateOpenSegments(Path storageDirectory) throws IOException {
        try (Stream<Path> files = Files.walk(Files.createDirectories(storageDirectory))) {
            for (Path file : files.toList()) {
                LogSegmentPath segment = LogSegmentPath.matchLogSegment(file);
                if (segment != null && file.getFileName().toString().startsWith("log_inprogress_")) {
                    truncateSegment(segment);
                }
            }
        }
    }

    /** Passes the entries of {@code segment} to {@code consumer}, and returns their count. */
    static int readSegment(LogSegmentPath segment, Consumer<LogEntryProto> consumer) throws IOException {
        return LogSegment.readSegmentFile(
                segment.getPath().toFile(),
                segment.getStartEnd(),
                SizeInBytes.valueOf(RatisSettings.MAX_MESSAGE_BYTES),
                CorruptionPolicy.EXCEPTION,
                null,
                consumer);
    }

    private static void truncateSegment(LogSegmentPath segment) throws IOException {
        AtomicInteger intactBytes = new AtomicInteger(SegmentedRaftLogFormat.getHeaderLength());
        try {
            readSegment(segment, entry -> intactBytes.addAndGet(countRecordBytes(entry.getSerializedSize())));
        } catch (IOException e) {
            if (hasUnwrittenSector(Files.readAllBytes(segment.getPath()), intactBytes.get())) {
                LOG.warn("dropping an incomplete append at offset={} of {}", intactBytes, segment.getPath());
                try (FileChannel channel = FileChannel.open(segment.getPath(), StandardOpenOption.WRITE)) {
                    channel.truncate(intactBytes.get()).force(true);
                }
            }
        }
    }

    /** Whether the record at {@code offset} overlaps a sector that is zero from there to its end. */
    private static boolean hasUnwrittenSector(byte[] bytes, int offset) throws IOException {
        int entryBytes = CodedInputStream.newInstance(bytes, offset, bytes.length - offset)
                .readRawVarint32();
        int endOffset = Math.min(bytes.length, offset + countRecordBytes(entryBytes));
        for (int position = offset; position < endOffset; ) {
            int sectorEnd = Math.min(bytes.length, (position / SECTOR_BYTES + 1) * SECTOR_BYTES);
            if (IntStream.range(position, sectorEnd).allMatch(index -> bytes[index] == 0)) {
                return true;
            }
            position = sectorEnd;
        }
        return false;
    }

    /** A record is the entry's length, the entry and a checksum. */
    private static int countRecordBytes(int entryBytes) {
        return CodedOutputStream.computeUInt32SizeNoTag(entryBytes) + entryBytes + Integer.BYTES;
    }
}
