package io.epochstore.launcher;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ProcessControlTest {
    @Test
    void neverSignalsAProcessThatOnlyHasTheRecordedPid(@TempDir Path directory) throws IOException {
        Process unrelatedProcess = new ProcessBuilder("sleep", "600").start();
        try {
            var entry = new ProcessEntry.Node(
                    "node-1",
                    "rack-1",
                    "node-1",
                    unrelatedProcess.pid(),
                    URI.create("http://127.0.0.1:1"),
                    "127.0.0.1:2",
                    "data");
            ProcessControl control = new ProcessControl(directory);

            control.killProcesses(List.of(entry));
            control.stopProcesses(List.of(entry), Duration.ZERO);

            assertThatThrownBy(() -> control.sendSignal(entry, "STOP")).hasMessage("node-1 is not running");
            assertThat(unrelatedProcess.isAlive()).isTrue();
        } finally {
            unrelatedProcess.destroyForcibly();
        }
    }
}
