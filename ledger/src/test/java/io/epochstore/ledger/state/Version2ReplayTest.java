package io.epochstore.ledger.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochstore.ledger.raft.storage.StateFile;
import java.io.DataInputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.zip.CRC32C;
import java.util.zip.ZipFile;
import org.junit.jupiter.api.Test;

/**
 * Reads a backup and replays logs that release 0.2.0 wrote, in its simulator and its state machine's tests. The archive has
 * the layout that {@link Version1ReplayTest} describes. Never write either file again.
 */
class Version2ReplayTest {
    private static final Path RESOURCE_DIRECTORY = Path.of("src/test/resources");

    /** A failure means that a changed rule does not depend on the cluster version, so a rolling upgrade would diverge. */
    @Test
    void everyEntryGivesTheReleasedState() throws IOException {
        try (var archive =
                new ZipFile(RESOURCE_DIRECTORY.resolve("version-2-logs.zip").toFile())) {
            assertThat(archive.size()).isPositive();
            for (var file : Collections.list(archive.entries())) {
                replayLog(file.getName(), new DataInputStream(archive.getInputStream(file)));
            }
        }
    }

    @Test
    void backupOpensWhole() throws IOException {
        Path file = RESOURCE_DIRECTORY.resolve("version-2-backup.bin");

        LedgerState state = StateFile.readState(file);

        assertThat(state.map().nodes())
                .map(node -> node.name() + " " + node.state())
                .contains("node-1 RETIRED", "node-2 DRAINED", "node-3 MAINTENANCE", "node-4 ACTIVE");
        assertThat(StateFile.encodeState(state)).isEqualTo(Files.readAllBytes(file));
    }

    private static LedgerState replayLog(String name, DataInputStream input) throws IOException {
        LedgerState state = LedgerState.EMPTY;
        for (int index = 0, entryCount = input.readInt(); index < entryCount; index++) {
            Command command = LedgerFormat.decodeCommand(input.readNBytes(input.readInt()));
            state = StateMachine.applyCommand(state, command).state();
            CRC32C checksum = new CRC32C();
            checksum.update(LedgerFormat.encodeSnapshot(state));

            assertThat((int) checksum.getValue())
                    .as("%s, entry %d: %s", name, index, command)
                    .isEqualTo(input.readInt());
        }
        return state;
    }
}
