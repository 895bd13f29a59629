package io.epochstore.launcher;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.List;

/** Runs short commands of the operating system. */
final class SystemCommands {
    private SystemCommands() {}

    /** Returns the command's output, or throws {@link LauncherException} if it fails. */
    static String runCommand(List<String> command) {
        try {
            Process process =
                    new ProcessBuilder(command).redirectErrorStream(true).start();
            String output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
            if (process.waitFor() != 0) {
                throw new LauncherException(
                        "%s exited with code %d: %s".formatted(command, process.exitValue(), output.strip()));
            }
            return output;
        } catch (IOException e) {
            throw new LauncherException("cannot run " + command, e);
        } catch (InterruptedException e) {
            throw Polling.convertInterrupt(e);
        }
    }
}
