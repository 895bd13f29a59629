package io.epochstore.ledger.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochstore.core.map.Namespace;
import io.epochstore.core.map.NodeInfo;
import io.epochstore.core.version.ProcessVersion;
import io.epochstore.ledger.raft.storage.StateFile;
import java.io.DataInputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.zip.CRC32C;
import java.util.zip.ZipFile;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Reads backups and replays logs that releases 0.2.0 to 0.4.0 wrote, in their simulators and their state machines' tests. The
 * archives have the layout that {@link Version1ReplayTest} describes. Never write these files again.
 *
 * <p>In version 3's archive, the logs named {@code settings} set {@code lease_time} and {@code maintenance_verification=0}, those
 * named {@code cover} end with an operation whose cover omits a member that is not live, and those named {@code upgrade} commit
 * version 3 after a refusal.
 */
class ReleasedLogReplayTest {
    private static final Path RESOURCE_DIRECTORY = Path.of("src/test/resources");

    /** A failure means that a changed rule does not depend on the cluster version, so a rolling upgrade would diverge. */
    @ParameterizedTest
    @ValueSource(ints = {2, 3, 4})
    void everyEntryGivesTheReleasedState(int version) throws IOException {
        try (var archive = new ZipFile(RESOURCE_DIRECTORY
                .resolve("version-%d-logs.zip".formatted(version))
                .toFile())) {
            assertThat(archive.size()).isPositive();
            for (var file : Collections.list(archive.entries())) {
                LedgerState state = replayLog(file.getName(), new DataInputStream(archive.getInputStream(file)));
                if (state.map().clusterVersion() < ProcessVersion.CURRENT.minVersion()) {
                    checkMigration(state);
                } else {
                    assertThat(applyMigration(state)).isSameAs(state);
                }
            }
        }
    }

    @Test
    void backupOfVersion2OpensWhole() throws IOException {
        Path file = RESOURCE_DIRECTORY.resolve("version-2-backup.bin");

        LedgerState state = StateFile.readState(file);

        assertThat(state.map().nodes())
                .map(node -> node.name() + " " + node.state())
                .contains("node-1 RETIRED", "node-2 DRAINED", "node-3 MAINTENANCE", "node-4 ACTIVE");
        assertThat(StateFile.encodeState(state)).isEqualTo(Files.readAllBytes(file));
    }

    /** The backup has {@code lease_time=200ms} and {@code maintenance_verification=0}. */
    @Test
    void backupOfVersion3OpensWhole() throws IOException {
        Path file = RESOURCE_DIRECTORY.resolve("version-3-backup.bin");

        LedgerState state = StateFile.readState(file);

        assertThat(state.map().nodes())
                .map(node -> node.name() + " " + node.state())
                .contains("node-1 MAINTENANCE", "node-4 ACTIVE", "node-5 RETIRED");
        assertThat(state.changeRecords()).isNotEmpty();
        assertThat(StateFile.encodeState(state)).isEqualTo(Files.readAllBytes(file));
    }

    @Test
    void backupOfVersion4OpensWhole() throws IOException {
        Path file = RESOURCE_DIRECTORY.resolve("version-4-backup.bin");

        LedgerState state = StateFile.readState(file);

        assertThat(state.map().namespaces().listNamespaces())
                .map(Namespace::name)
                .containsExactlyInAnyOrder("default", "films", "builds", "closed");
        assertThat(StateFile.encodeState(state)).isEqualTo(Files.readAllBytes(file));
    }

    @Test
    void migrationEntryOfRelease040LeavesVersion3Unchanged() throws IOException {
        LedgerState state = StateFile.readState(RESOURCE_DIRECTORY.resolve("version-3-backup.bin"));

        assertThat(StateMachine.applyCommand(state, new Command.MigrateState(0, 4))
                        .state())
                .isSameAs(state);
    }

    /** Asserts that a state of version 2 or 3 reaches the newest version with all its content, although its nodes ran old releases. */
    static void checkMigration(LedgerState oldState) {
        LedgerState state = applyMigration(oldState);

        assertThat(state.map().clusterVersion()).isEqualTo(ProcessVersion.CURRENT.maxVersion());
        assertThat(state.map().assignments()).isEqualTo(oldState.map().assignments());
        assertThat(state.map().nodes())
                .map(NodeInfo::storeId)
                .isEqualTo(
                        oldState.map().nodes().stream().map(NodeInfo::storeId).toList());
        assertThat(state.operations().keySet()).isEqualTo(oldState.operations().keySet());
        assertThat(state.recentHistory()).containsSequence(oldState.recentHistory());
        assertThat(LedgerFormat.decodeSnapshot(LedgerFormat.encodeSnapshot(state))
                        .map())
                .isEqualTo(state.map());
    }

    private static LedgerState applyMigration(LedgerState state) {
        var migration = new Command.MigrateState(0, ProcessVersion.CURRENT.maxVersion());
        byte[] entry = LedgerFormat.encodeCommand(migration, state.map().clusterVersion());
        return StateMachine.applyCommand(state, LedgerFormat.decodeCommand(entry))
                .state();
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
