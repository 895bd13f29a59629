package io.epochstore.core;

import java.nio.file.*;
import java.util.*;

/** Prototype settings, reloaded from the file that EPOCHSTORE_VARIANT_FILE names. */
public final class Variant {
    private static volatile Map<String, Integer> values = Map.of();
    static {
        String file = System.getenv("EPOCHSTORE_VARIANT_FILE");
        if (file != null) {
            Thread.ofPlatform().daemon().start(() -> {
                while (true) {
                    try {
                        Thread.sleep(100);
                        Map<String, Integer> parsed = new HashMap<>();
                        for (String pair : Files.readString(Path.of(file)).trim().split(",")) {
                            parsed.put(pair.split("=")[0], Integer.parseInt(pair.split("=")[1]));
                        }
                        values = parsed;
                    } catch (Exception e) {
                        // The file is being replaced.
                    }
                }
            });
        }
    }
    public static int getValue(String name, int defaultValue) {
        return values.getOrDefault(name, defaultValue);
    }
}
