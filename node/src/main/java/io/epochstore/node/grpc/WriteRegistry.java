package io.epochstore.node.grpc;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** The unfinished ByteStream writes of one node. Thread-safe, since a client may resume a write on any loop. */
public final class WriteRegistry {
    private final Map<ResourceName, ResumableWrite> writesByName = new ConcurrentHashMap<>();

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
}
