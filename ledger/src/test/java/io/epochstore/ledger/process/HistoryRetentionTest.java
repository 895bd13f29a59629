package io.epochstore.ledger.process;

import static io.epochstore.ledger.process.TestLedger.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.epochstore.ledger.raft.storage.StateFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import org.awaitility.Awaitility;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/** The history that is older than a snapshot's window, and so exists only in the members' archives. */
@Execution(ExecutionMode.CONCURRENT)
class HistoryRetentionTest {
    /** The snapshot at index 5,120 lacks part of the first chunk. */
    private static final int EPOCH_COUNT = 5200;

    private static final String FIRST_CHUNK = "history/00000000.history";

    @TempDir
    Path directory;

    @Test
    void removesNoMemberUntilTheOthersHaveCopiedItsHistory() throws IOException {
        try (TestLedger ledger = TestLedger.startFounders(directory)) {
            ledger.advanceEpochs(ledger.findLeader(1), EPOCH_COUNT);
            ledger.startMembers(4, 5, 6);
            String replacement = "{'add': ['%s', '%s', '%s'], 'remove': ['ledger-1', 'ledger-2', 'ledger-3']}"
                    .formatted(ledger.getAddress(4), ledger.getAddress(5), ledger.getAddress(6));
            for (int member = 4; member <= 6; member++) {
                // No file can replace a directory.
                Files.createDirectory(ledger.getDirectory(member).resolve(FIRST_CHUNK));
                ledger.sendChange(
                                1, "POST", "/v1/ledger/members", "{'add': ['%s']}".formatted(ledger.getAddress(member)))
                        .requireStatus(200);
                ledger.waitUntilReady(member);
            }

            // A disk's replacement has no removal to refuse, so the operator must see that the copy is incomplete.
            waitUntil(() -> assertThat(listStartingNames(ledger)).containsExactly("ledger-4", "ledger-5", "ledger-6"));

            // Each attempt is a new request, since one whose wait an election has interrupted keeps an unknown outcome.
            var refusal = Awaitility.await()
                    .atMost(Duration.ofMinutes(1))
                    .until(
                            () -> ledger.sendRequest(4, "POST", "/v1/ledger/members", replacement),
                            response -> response.status() < 503);
            assertThat(refusal.requireStatus(409).get("message").asString()).contains("copied the whole history");

            // Neither a restart nor a read of the history prompts this copy.
            for (int member = 4; member <= 6; member++) {
                Files.delete(ledger.getDirectory(member).resolve(FIRST_CHUNK));
            }
            waitUntil(() ->
                    assertThat(ledger.getDirectory(4).resolve(FIRST_CHUNK)).isRegularFile());
            waitUntil(() -> assertThat(listStartingNames(ledger)).isEmpty());
            ledger.sendChange(4, "POST", "/v1/ledger/members", replacement).requireStatus(200);
            assertThat(ledger.awaitFresh(5, "/v1/history?limit=100000").findValues("epoch"))
                    .hasSize((int) ledger.getEpoch(5));
        }
    }

    @Test
    void replacesADamagedChunkAndKeepsAllEntriesOfABackup() throws IOException {
        try (TestLedger ledger = TestLedger.startFounders(directory)) {
            ledger.startNode("node-1");
            ledger.advanceEpochs(ledger.findLeader(1), 4200);
            Path backup = ledger.saveBackup(1);
            ledger.stopMembers(1);
            Path chunk = ledger.getDirectory(1).resolve(FIRST_CHUNK);
            byte[] intactBytes = Files.readAllBytes(chunk);
            Files.write(chunk, Arrays.copyOf(intactBytes, 100));

            ledger.startMembers(1);
            waitUntil(() -> assertThat(chunk).hasBinaryContent(intactBytes));

            ledger.stopMembers(1, 2, 3);
            LedgerProcess.recoverDirectory(ledger.getConfig(4), backup, List.of(), Set.of());
            ledger.startMembers(4);
            ledger.advanceEpochs(4, 10);
            assertThat(ledger.awaitFresh(4, "/v1/history?limit=1")
                            .at("/entries/0/epoch")
                            .asLong())
                    .isEqualTo(StateFile.readState(backup)
                            .recentHistory()
                            .getFirst()
                            .epoch());
        }
    }

    private static List<String> listStartingNames(TestLedger ledger) {
        return ledger.awaitFresh(4, "/v1/ledger/members")
                .get("members")
                .valueStream()
                .filter(member -> member.get("role").asString().equals("starting"))
                .map(member -> member.get("name").asString())
                .toList();
    }
}
