package io.epochstore.ledger.process;

import static io.epochstore.ledger.process.TestLedger.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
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
            ledger.waitUntilReady(1, 2, 3);
            moveChunks(ledger, FIRST_CHUNK, "unreadable");
            ledger.startMembers(4, 5, 6);
            String replacement = "{'add': ['%s', '%s', '%s'], 'remove': ['ledger-1', 'ledger-2', 'ledger-3']}"
                    .formatted(ledger.getAddress(4), ledger.getAddress(5), ledger.getAddress(6));
            for (int member = 4; member <= 6; member++) {
                ledger.sendChange(
                                1, "POST", "/v1/ledger/members", "{'add': ['%s']}".formatted(ledger.getAddress(member)))
                        .requireStatus(200);
                ledger.waitUntilReady(member);
            }

            assertThat(ledger.sendChange(4, "POST", "/v1/ledger/members", replacement)
                            .requireStatus(409)
                            .get("message")
                            .asString())
                    .contains("copied the whole history");

            // Neither a restart nor a read of the history prompts this copy.
            moveChunks(ledger, "unreadable", FIRST_CHUNK);
            waitUntil(() ->
                    assertThat(ledger.getDirectory(4).resolve(FIRST_CHUNK)).exists());
            ledger.sendChange(4, "POST", "/v1/ledger/members", replacement).requireStatus(200);
            assertThat(ledger.awaitFresh(5, "/v1/history?limit=100000").findValues("epoch"))
                    .hasSize((int) ledger.getEpoch(5));
        }
    }

    private static void moveChunks(TestLedger ledger, String source, String target) throws IOException {
        for (int member = 1; member <= 3; member++) {
            Path memberDirectory = ledger.getDirectory(member);
            waitUntil(() -> assertThat(memberDirectory.resolve(source)).exists());
            Files.move(memberDirectory.resolve(source), memberDirectory.resolve(target));
        }
    }
}
