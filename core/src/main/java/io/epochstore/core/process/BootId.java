package io.epochstore.core.process;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** The kernel's identifier of this machine's present boot. */
public final class BootId {
    /** Null on a system that has none. */
    public static final @Nullable UUID CURRENT = readBootId();

    private BootId() {}

    private static @Nullable UUID readBootId() {
        try {
            return UUID.fromString(
                    Files.readString(Path.of("/proc/sys/kernel/random/boot_id")).strip());
        } catch (IOException | IllegalArgumentException e) {
            return null;
        }
    }
}
