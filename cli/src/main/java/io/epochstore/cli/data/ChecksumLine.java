package io.epochstore.cli.data;

import io.epochstore.cli.common.Formats;
import io.epochstore.client.tree.PathEncoding;
import io.epochstore.core.Digest;
import java.io.Console;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;

/** A digest and a file name, in the format that {@code sha256sum --check} reads. */
final class ChecksumLine {
    private static final boolean IS_TERMINAL = isStdoutTerminal();

    private ChecksumLine() {}

    /** Includes the line break. For a terminal it escapes all control characters, so that a name cannot drive that. */
    static byte[] formatLine(Digest digest, Path name) {
        if (IS_TERMINAL) {
            return (digest + "  " + Formats.escapeText(name.toString()) + "\n").getBytes(PathEncoding.CHARSET);
        }
        // ISO 8859-1 preserves each byte.
        String rawName = new String(PathEncoding.getBytes(name), StandardCharsets.ISO_8859_1);
        String escapedName = rawName.replace("\\", "\\\\").replace("\n", "\\n").replace("\r", "\\r");
        String prefix = escapedName.equals(rawName) ? "" : "\\";
        return (prefix + digest + "  " + escapedName + "\n").getBytes(StandardCharsets.ISO_8859_1);
    }

    /** {@link System#console} also requires stdin to be a terminal, which it is not under {@code xargs}. */
    private static boolean isStdoutTerminal() {
        try {
            return Files.readSymbolicLink(Path.of("/proc/self/fd/1")).toString().matches("/dev/(pts/|tty|console).*");
        } catch (IOException e) {
            return Optional.ofNullable(System.console())
                    .map(Console::isTerminal)
                    .orElse(false);
        }
    }
}
