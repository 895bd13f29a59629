package io.epochstore.node.sync;

import io.epochstore.core.LogPosition;
import io.epochstore.core.map.NodeInfo;
import io.epochstore.core.runtime.EventLoop;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/**
 * How far the members have verified this node's log of one partition. It outlasts a {@link ReleaseCheck}, since a large partition takes
 * longer to verify than its replica set lasts.
 */
final class ReleaseProgress {
    private static final long EXPIRY_NANOS = TimeUnit.DAYS.toNanos(1);

    /** A member that has restarted may have an old disk, so the verification holds only for {@code incarnation}. */
    private record Prefix(long incarnation, long sequence, long updateNanos) {}

    private final EventLoop loop;
    private final Map<Integer, Prefix> prefixesByNodeId = new HashMap<>();

    ReleaseProgress(EventLoop loop) {
        this.loop = loop;
    }

    /** Whether {@code member} has verified every entry up to {@code position}. */
    boolean isVerified(NodeInfo member, LogPosition position) {
        Prefix prefix = prefixesByNodeId.get(member.id());
        return prefix != null
                && prefix.incarnation() == member.incarnation()
                && prefix.sequence() >= position.sequence()
                && loop.readNanos() - prefix.updateNanos() < EXPIRY_NANOS;
    }

    /** Records that {@code member} has verified the entries after {@code start}, up to {@code end}. */
    void recordPage(NodeInfo member, LogPosition start, LogPosition end) {
        if ((start.equals(LogPosition.START) || isVerified(member, start)) && !isVerified(member, end)) {
            prefixesByNodeId.put(member.id(), new Prefix(member.incarnation(), end.sequence(), loop.readNanos()));
        }
    }

    void clearPrefixes() {
        prefixesByNodeId.clear();
    }
}
