package io.epochstore.net;

import java.net.InetAddress;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;
import java.util.Set;
import java.util.concurrent.TimeUnit;

/** The connections that wait for a TLS handshake. Client addresses take turns, so a health check passes another host's storm. */
final class HandshakeQueue<T> {
    /** In a longer queue each client would reach the front just as it gives up, so then the newest goes first. */
    private static final long MAX_FIFO_WAIT_NANOS = TimeUnit.SECONDS.toNanos(3);

    /** About a quarter of a second of handshakes, which is less than the shortest timeouts of clients. */
    static final int MAX_ADDRESS_COUNT = 512;

    /** For each address in turn, its connections with their arrival times. */
    private final SequencedMap<InetAddress, SequencedMap<T, Long>> queuesByAddress = new LinkedHashMap<>();

    /** Whether a client has given up since the queue was last empty, which shows that the queue is too long for its timeout. */
    private boolean hasAbandonedConnection;

    boolean isEmpty() {
        return queuesByAddress.isEmpty();
    }

    void addConnection(InetAddress address, T connection, long nowNanos) {
        hasAbandonedConnection &= !isEmpty();
        queuesByAddress.computeIfAbsent(address, _ -> new LinkedHashMap<>()).putIfAbsent(connection, nowNanos);
    }

    void removeConnection(InetAddress address, T connection) {
        Map<T, Long> queue = queuesByAddress.get(address);
        if (queue != null && queue.remove(connection) != null) {
            hasAbandonedConnection = true;
            if (queue.isEmpty()) {
                queuesByAddress.remove(address);
            }
        }
    }

    /**
     * Returns the filter that keeps the queue short. It drops the attempts of each address that has {@code maxCountPerAddress}
     * connections here, and all attempts if there are too many addresses. What {@code currentFilter} drops has half of each limit.
     */
    SynFilter selectFilter(SynFilter currentFilter, int maxCountPerAddress) {
        if (queuesByAddress.size() >= MAX_ADDRESS_COUNT / (currentFilter.dropsAll() ? 2 : 1)) {
            return SynFilter.ALL;
        }
        Set<InetAddress> addresses = new HashSet<>();
        queuesByAddress.forEach((address, queue) -> {
            if (queue.size() >= maxCountPerAddress / (currentFilter.addresses().contains(address) ? 2 : 1)) {
                addresses.add(address);
            }
        });
        return new SynFilter(false, addresses);
    }

    /** Removes the connection whose turn it is. The queue is not empty. */
    T removeNext(long nowNanos) {
        long firstArrivalNanos =
                queuesByAddress.firstEntry().getValue().firstEntry().getValue();
        boolean isLate = hasAbandonedConnection || nowNanos - firstArrivalNanos >= MAX_FIFO_WAIT_NANOS;
        SequencedMap<InetAddress, SequencedMap<T, Long>> turns = isLate ? queuesByAddress.reversed() : queuesByAddress;
        Map.Entry<InetAddress, SequencedMap<T, Long>> turn = turns.pollFirstEntry();
        SequencedMap<T, Long> queue = turn.getValue();
        T connection = (isLate ? queue.pollLastEntry() : queue.pollFirstEntry()).getKey();
        if (!queue.isEmpty()) {
            turns.putLast(turn.getKey(), queue);
        }
        return connection;
    }
}
