package io.epochstore.core.process;

import java.nio.file.*;

/** Prototype switches, which a file changes while the process runs. */
public final class Proto {
    private static volatile int flags = Integer.getInteger("proto", 0);

    static {
        String name = System.getenv("PROTO_FILE");
        if (name != null) {
            Thread.ofPlatform().daemon().start(() -> {
                try (var file = new java.io.RandomAccessFile(name, "r")) {
                    var bytes = file.getChannel().map(java.nio.channels.FileChannel.MapMode.READ_ONLY, 0, 4);
                    while (true) {
                        flags = bytes.getInt(0);
                        Thread.sleep(25);
                    }
                } catch (Exception e) {
                    throw new IllegalStateException(e);
                }
            });
        }
    }

    public static boolean isOn(int bit) {
        return (flags & bit) != 0;
    }
}
