package io.epochstore.client.mirror;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/** Tells an empty directory from the mount point of a disk that is not mounted. */
final class MountTable {
    static final Path CONFIGURED_MOUNTS = Path.of("/etc/fstab");
    static final Path PRESENT_MOUNTS = Path.of("/proc/self/mounts");

    private MountTable() {}

    /** Throws if {@code realPath} is at or below a mount point of {@code configuredTable} that {@code presentTable} lacks. */
    static void checkMounted(Path realPath, Path configuredTable, Path presentTable) throws FileSystemException {
        List<String> presentPoints = readMountPoints(presentTable);
        for (String point : presentPoints.isEmpty() ? List.<String>of() : readMountPoints(configuredTable)) {
            if ((realPath + "/").startsWith(point + "/") && !point.isEmpty() && !presentPoints.contains(point)) {
                throw new FileSystemException(
                        realPath.toString(),
                        null,
                        "%s lists %s, which is not mounted, so a new backup would be on another disk"
                                .formatted(configuredTable, point));
            }
        }
    }

    /** Returns them without a final slash, and none if {@code table} cannot be read. */
    private static List<String> readMountPoints(Path table) {
        try {
            return new String(Files.readAllBytes(table), StandardCharsets.UTF_8)
                    .lines()
                    .map(line -> line.strip().split("\\s+", 3))
                    .filter(fields -> fields.length > 1 && !fields[0].startsWith("#"))
                    .map(fields -> fields[1].replace("\\040", " ").replaceFirst("/+$", ""))
                    .toList();
        } catch (IOException _) {
            return List.of();
        }
    }
}
