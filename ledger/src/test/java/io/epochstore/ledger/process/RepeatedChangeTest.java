package io.epochstore.ledger.process;

import static io.epochstore.ledger.process.TestLedger.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** An attempt that arrives after another attempt of its change was answered, as a paused member delivers it. */
class RepeatedChangeTest {
    private record Attempt(String key, String method, String path, String body, int expectedStatus) {
        void sendTo(TestLedger ledger, int member) {
            ledger.sendChange(member, method, path, body, key).requireStatus(expectedStatus);
        }
    }

    @TempDir
    Path directory;

    @Test
    void answersALateAttemptWithTheFirstResult() throws IOException {
        List<Attempt> attempts = List.of(
                new Attempt("settings", "PATCH", "/v1/settings", "{'scrub_rate': '1B'}", 200),
                new Attempt("add", "POST", "/v1/operations", "{'type': 'add', 'nodes': ['node-1']}", 400),
                new Attempt("cancel", "POST", "/v1/operations/1/cancel", "", 404),
                new Attempt("members", "DELETE", "/v1/ledger/members/ledger-2", "", 409),
                new Attempt("version", "POST", "/v1/cluster/version", "{'version': 3}", 409));
        try (TestLedger ledger = TestLedger.startFounders(directory)) {
            ledger.startNode("node-2");
            ledger.startNode("node-3");
            ledger.startNode("node-4");
            ledger.stopMembers(3);
            attempts.forEach(attempt -> attempt.sendTo(ledger, 1));

            ledger.startMembers(3, 4);
            ledger.waitUntilReady(3);
            ledger.setScrubRate(1, 2);
            ledger.startNode("node-1");
            ledger.sendChange(1, "POST", "/v1/operations", "{'type': 'add', 'nodes': ['node-2']}")
                    .requireStatus(202);
            ledger.sendChange(1, "POST", "/v1/ledger/members", "{'add': ['%s']}".formatted(ledger.getAddress(4)))
                    .requireStatus(200);
            attempts.forEach(attempt -> attempt.sendTo(ledger, 3));

            assertThat(ledger.awaitFresh(1, "/v1/settings")
                            .at("/settings/scrub_rate")
                            .asString())
                    .isEqualTo("2B");
            assertThat(ledger.awaitFresh(1, "/v1/operations").get("operations")).hasSize(1);
            assertThat(ledger.awaitFresh(1, "/v1/ledger/members").get("members"))
                    .hasSize(4);
        }
    }

    @Test
    void confirmsTheRemovalOfALeaderThatCouldNotStoreTheResult() throws IOException {
        try (TestLedger ledger = TestLedger.startFounders(directory)) {
            ledger.startMembers(4);
            ledger.sendChange(1, "POST", "/v1/ledger/members", "{'add': ['%s']}".formatted(ledger.getAddress(4)))
                    .requireStatus(200);
            ledger.waitUntilReady(4);
            Attempt removal =
                    new Attempt("removal", "DELETE", "/v1/ledger/members/ledger-" + ledger.findLeader(4), "", 200);
            int follower = ledger.findLeader(4) % 4 + 1;

            removal.sendTo(ledger, follower);
            removal.sendTo(ledger, follower);

            waitUntil(() -> assertThat(
                            ledger.awaitFresh(follower, "/v1/ledger/members").get("members"))
                    .hasSize(3));
        }
    }
}
