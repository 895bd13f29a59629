package io.epochstore.net;

import io.epochstore.core.runtime.EventLoop;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;
import java.util.concurrent.TimeUnit;

/**
 * Limits the TLS handshakes that one transport has in progress. A new map can make a node connect to hundreds of peers at once. On a
 * busy machine all of those handshakes would time out together, and delay the one that its heartbeats need. Confined to its loop.
 */
final class HandshakeLimiter {
    static final int SLOT_COUNT = 4;

    /** Keeps peers that do not answer from blocking the others. */
    static final long SLOT_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(1);

    private final EventLoop loop;
    private final SequencedMap<Object, Runnable> startersByConnection = new LinkedHashMap<>();
    private final Map<Object, EventLoop.Timer> timersByConnection = new HashMap<>();

    HandshakeLimiter(EventLoop loop) {
        this.loop = loop;
    }

    /** Runs {@code starter} when a slot is free, unless {@code connection} has been removed by then. */
    void addConnection(Object connection, Runnable starter) {
        startersByConnection.put(connection, starter);
        startHandshakes();
    }

    /** Frees the slot of a connection that is established or closed. Ignores an unknown connection. */
    void removeConnection(Object connection) {
        startersByConnection.remove(connection);
        EventLoop.Timer timer = timersByConnection.remove(connection);
        if (timer != null) {
            timer.cancel();
            startHandshakes();
        }
    }

    private void startHandshakes() {
        while (timersByConnection.size() < SLOT_COUNT && !startersByConnection.isEmpty()) {
            Map.Entry<Object, Runnable> next = startersByConnection.pollFirstEntry();
            timersByConnection.put(
                    next.getKey(), loop.schedule(SLOT_TIMEOUT_NANOS, () -> removeConnection(next.getKey())));
            loop.execute(next.getValue());
        }
    }
}
