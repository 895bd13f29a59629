package io.epochstore.ledger.raft.ratis;

import io.epochstore.core.Limits;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.apache.ratis.RaftConfigKeys;
import org.apache.ratis.conf.RaftProperties;
import org.apache.ratis.server.RaftServerConfigKeys;
import org.apache.ratis.util.SizeInBytes;
import org.apache.ratis.util.TimeDuration;

/** The Ratis properties that differ from its defaults. The log's fsync and pre-vote stay on. */
final class RatisSettings {
    /** The leader sends a heartbeat every half of this. */
    static final Duration MIN_ELECTION_TIMEOUT = Duration.ofMillis(300);

    /** Also the silence of a majority after which the leader steps down. */
    static final Duration MAX_ELECTION_TIMEOUT = Duration.ofMillis(600);

    /** A snapshot is taken every so many entries, which bounds the log's disk space and the replay at a start. */
    static final int SNAPSHOT_INTERVAL_ENTRIES = 1024;

    /** The largest entry, batch of entries or snapshot chunk. Leaves room in a request frame for the headers. */
    static final int MAX_MESSAGE_BYTES = Limits.MAX_REQUEST_FRAME_BYTES - (64 << 10);

    /** Ratis keeps the open segment on the heap, where a small entry takes several times its size. A larger entry fits. */
    private static final SizeInBytes SEGMENT_SIZE = SizeInBytes.valueOf("128KB");

    private RatisSettings() {}

    static RaftProperties createProperties(Path storageDirectory) {
        RaftProperties properties = new RaftProperties();
        RaftConfigKeys.Rpc.setType(properties, new RatisRpcType());
        RaftServerConfigKeys.setStorageDir(properties, List.of(storageDirectory.toFile()));
        configureTimeouts(properties);
        configureLog(properties);
        configureSnapshots(properties);
        return properties;
    }

    private static void configureTimeouts(RaftProperties properties) {
        RaftServerConfigKeys.Rpc.setTimeoutMin(properties, convertDuration(MIN_ELECTION_TIMEOUT));
        RaftServerConfigKeys.Rpc.setTimeoutMax(properties, convertDuration(MAX_ELECTION_TIMEOUT));
        // By default a deposed leader stays out of elections for 10 s, although it may have the only complete log.
        RaftServerConfigKeys.LeaderElection.setLeaderStepDownWaitTime(
                properties, convertDuration(MAX_ELECTION_TIMEOUT));
        // By default Ratis closes the server after a pause of 60 s. A pause is no danger to Raft.
        properties.setTimeDuration(RaftServerConfigKeys.CLOSE_THRESHOLD_KEY, convertDuration(Duration.ofDays(3650)));
        // By default a new member becomes a voter up to 1,000 entries behind, and cannot vote until it has those.
        RaftServerConfigKeys.setStagingCatchupGap(properties, Promotion.MAX_LAG_ENTRIES);
        RaftServerConfigKeys.setStagingTimeout(properties, convertDuration(Duration.ofSeconds(5)));
        // No proposal is ever retried.
        RaftServerConfigKeys.RetryCache.setExpiryTime(properties, convertDuration(Duration.ofSeconds(1)));
    }

    private static void configureLog(RaftProperties properties) {
        // Metadata entries persist the commit index with a second fsync. A starting member needs a leader anyway.
        RaftServerConfigKeys.Log.setLogMetadataEnabled(properties, false);
        RaftServerConfigKeys.Log.Appender.setBufferByteLimit(properties, SizeInBytes.valueOf(MAX_MESSAGE_BYTES));
        RaftServerConfigKeys.Log.setWriteBufferSize(properties, SizeInBytes.valueOf(Limits.MAX_REQUEST_FRAME_BYTES));
        RaftServerConfigKeys.Log.setSegmentSizeMax(properties, SEGMENT_SIZE);
        RaftServerConfigKeys.Log.setPreallocatedSize(properties, SEGMENT_SIZE);
        RaftServerConfigKeys.Log.setSegmentCacheNumMax(properties, 2);
    }

    private static void configureSnapshots(RaftProperties properties) {
        RaftServerConfigKeys.Snapshot.setAutoTriggerEnabled(properties, true);
        RaftServerConfigKeys.Snapshot.setAutoTriggerThreshold(properties, SNAPSHOT_INTERVAL_ENTRIES);
        RaftServerConfigKeys.Snapshot.setRetentionFileNum(properties, 2);
        RaftServerConfigKeys.Log.Appender.setSnapshotChunkSizeMax(properties, SizeInBytes.valueOf(MAX_MESSAGE_BYTES));
        // A dead member must not hold the log. A slightly late one should not need a snapshot.
        RaftServerConfigKeys.Log.setPurgeUptoSnapshotIndex(properties, true);
        RaftServerConfigKeys.Log.setPurgePreservationLogNum(properties, SNAPSHOT_INTERVAL_ENTRIES / 8);
        RaftServerConfigKeys.Log.setPurgeGap(properties, 1);
    }

    private static TimeDuration convertDuration(Duration duration) {
        return TimeDuration.valueOf(duration.toMillis(), TimeUnit.MILLISECONDS);
    }
}
