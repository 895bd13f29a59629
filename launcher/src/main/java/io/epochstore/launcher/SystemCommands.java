package io.epochstore.launcher;

import io.epochstore.common.Polling;
import io.epochstore.common.ToolException;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.List;

/** Runs short commands of the operating system. */
final class SystemCommands {
    private SystemCommands() {}

    /** Returns the command's output, or throws {@link ToolException} if it fails. */
    static String runCommand(List<String> command) {
        try {
            Process process =
                    new ProcessBuilder(command).redirectErrorStream(true).start();
            String output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
            if (process.waitFor() != 0) {
                throw new ToolException(
                        "%s exited with code %d: %s".formatted(command, process.exitValue(), output.strip()));
            }
            return output;
        } catch (IOException e) {
            throw new ToolException("cannot run " + command, e);
        } catch (InterruptedException e) {
            throw Polling.convertInterrupt(e);
        }
    }
}
