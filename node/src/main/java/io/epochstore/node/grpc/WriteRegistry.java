package io.epochstore.node.grpc;

import io.epochstore.core.runtime.EventLoop;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.SequencedSet;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** The unfinished ByteStream writes of one node. Thread-safe, since a client may resume a write on any loop. */
public final class WriteRegistry {
    private final Map<ResourceName, ResumableWrite> writesByName = new ConcurrentHashMap<>();

    /** The writes without a call, oldest first. Each set is confined to its loop. */
    private final Map<EventLoop, SequencedSet<ResumableWrite>> detachedWritesByLoop = new ConcurrentHashMap<>();

    @Nullable
    ResumableWrite findWrite(ResourceName name) {
        return writesByName.get(name);
    }

    /** Registers {@code write}, and aborts an earlier one of that name. */
    void addWrite(ResourceName name, ResumableWrite write) {
        ResumableWrite earlierWrite = writesByName.put(name, write);
        if (earlierWrite != null) {
            earlierWrite.abort();
        }
    }

    void removeWrite(ResourceName name, ResumableWrite write) {
        writesByName.remove(name, write);
    }

    /** Called on {@code loop}, to which the result is confined. */
    SequencedSet<ResumableWrite> getDetachedWrites(EventLoop loop) {
        return detachedWritesByLoop.computeIfAbsent(loop, _ -> new LinkedHashSet<>());
    }
}
