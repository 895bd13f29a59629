package io.epochstore.ledger.process;

import static io.epochstore.ledger.process.TestLedger.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import io.epochstore.ledger.log.SubmitResult;
import io.epochstore.ledger.raft.RaftMember;
import io.epochstore.ledger.raft.rpc.MemberAddress;
import io.epochstore.ledger.raft.rpc.MemberStatus;
import io.epochstore.ledger.state.ChangeKey;
import io.epochstore.ledger.state.ChangeResult;
import io.epochstore.ledger.state.Command;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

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
    void answersARepeatedChangeOfSettingsWithTheValuesOfItsFirstAttempt() throws IOException {
        try (TestLedger ledger = TestLedger.startFounders(directory)) {
            JsonNode first = ledger.sendChange(1, "PATCH", "/v1/settings", "{'scrub_rate': '1B'}", "key")
                    .requireStatus(200);
            ledger.sendChange(1, "PATCH", "/v1/settings", "{'scrub_rate': '2B', 'repair_delay': '77m'}")
                    .requireStatus(200);

            JsonNode repeat = ledger.sendChange(2, "PATCH", "/v1/settings", "{'scrub_rate': '1B'}", "key")
                    .requireStatus(200);

            assertThat(repeat.at("/settings/scrub_rate").asString()).isEqualTo("1B");
            assertThat(repeat).isEqualTo(first);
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

    @Test
    void keepsTheResultOfALeadersRemovalAfterALaterChangeHasUndoneIt() throws IOException {
        try (TestLedger ledger = TestLedger.startFounders(directory)) {
            ledger.startMembers(4, 5);
            int leader = ledger.findLeader(1);
            int follower = leader % 3 + 1;
            String template = "{'add': ['%s'], 'remove': ['ledger-%d']}";
            var replacement = new Attempt(
                    "first", "POST", "/v1/ledger/members", template.formatted(ledger.getAddress(4), leader), 200);
            replacement.sendTo(ledger, follower);
            new Attempt("second", "POST", "/v1/ledger/members", template.formatted(ledger.getAddress(5), 4), 200)
                    .sendTo(ledger, follower);

            replacement.sendTo(ledger, follower);
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void continuesAnInterruptedChangeOfMembersUnlessAnotherHasFollowed(boolean isSuperseded) throws Exception {
        try (TestLedger ledger = TestLedger.startFounders(directory)) {
            ledger.startMembers(4, 5);
            List<MemberAddress> additions = List.of(ledger.getAddress(4), ledger.getAddress(5));
            // The state that a leader leaves if it crashes after the first step.
            waitUntil(
                    () -> assertThatCode(() -> takeFirstStep(ledger, additions)).doesNotThrowAnyException());
            if (isSuperseded) {
                ledger.sendChange(1, "DELETE", "/v1/ledger/members/ledger-4", "")
                        .requireStatus(200);
            }

            ledger.sendChange(
                            1,
                            "POST",
                            "/v1/ledger/members",
                            "{'add': ['%s', '%s']}".formatted(additions.toArray()),
                            "key")
                    .requireStatus(isSuperseded ? 409 : 200);

            assertThat(ledger.awaitFresh(1, "/v1/ledger/members").get("members"))
                    .hasSize(isSuperseded ? 3 : 5);
        }
    }

    /** Every new leader appends the voters again, in an entry that is no step of the change. */
    @ParameterizedTest
    @CsvSource({"ledger-1, 409", "ledger-9, 400"})
    void refusesAChangeOfMembersThatAnElectionHasInterrupted(String removedName, int expectedStatus) throws Exception {
        try (TestLedger ledger = TestLedger.startFounders(directory)) {
            waitUntil(() -> assertThatCode(() -> recordStart(
                            MemberDivergenceTest.getMember(ledger, ledger.findLeader(1)),
                            List.of(),
                            List.of(removedName)))
                    .doesNotThrowAnyException());
            int leader = ledger.findLeader(1);
            ledger.stopMembers(leader);
            ledger.startMembers(leader);
            ledger.waitUntilReady(1, 2, 3);

            new Attempt("key", "DELETE", "/v1/ledger/members/" + removedName, "", expectedStatus).sendTo(ledger, 1);
        }
    }

    @Test
    void refusesTheKeyOfAnOperationForAnotherKindOfChange() throws IOException {
        try (TestLedger ledger = TestLedger.startFounders(directory)) {
            ledger.startNode("node-1");
            new Attempt("key", "POST", "/v1/operations", "{'type': 'add', 'nodes': ['node-1']}", 202).sendTo(ledger, 1);

            new Attempt("key", "PATCH", "/v1/settings", "{'scrub_rate': '1B'}", 409).sendTo(ledger, 1);
        }
    }

    private static void takeFirstStep(TestLedger ledger, List<MemberAddress> additions) throws Exception {
        RaftMember leader = MemberDivergenceTest.getMember(ledger, ledger.findLeader(1));
        leader.changeMembers(additions.subList(0, 1), List.of(), recordStart(leader, additions, List.of()), _ -> {});
    }

    private static MemberStatus recordStart(
            RaftMember leader, List<MemberAddress> additions, List<String> removedNames) {
        MemberStatus status = leader.getStatus();
        Command start = new Command.RecordChangeResult(
                ChangeKey.of("key", "members", additions, removedNames),
                new ChangeResult.Started(status.voterSet().computeFingerprint()));
        CompletableFuture<SubmitResult> result = new CompletableFuture<>();
        leader.getLog().submitCommand(start, result::complete);
        assertThat(result.join()).isInstanceOf(SubmitResult.Committed.class);
        return status;
    }
}
