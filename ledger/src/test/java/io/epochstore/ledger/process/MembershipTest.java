package io.epochstore.ledger.process;

import static io.epochstore.ledger.process.TestLedger.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.epochstore.core.message.LedgerRequest;
import io.epochstore.core.message.Response;
import io.epochstore.core.runtime.Endpoint;
import io.epochstore.ledger.raft.RaftMember;
import io.epochstore.ledger.raft.ratis.RatisTypes;
import io.epochstore.ledger.raft.rpc.MemberClient;
import io.epochstore.net.NettyEventLoop;
import io.epochstore.net.NettyTransport;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import tools.jackson.databind.JsonNode;

@Execution(ExecutionMode.CONCURRENT)
class MembershipTest {
    @TempDir
    Path directory;

    @Test
    void growsToFiveAndShrinksPastItsLeaderUnderLoad() throws Exception {
        try (TestLedger ledger = TestLedger.startFounders(directory);
                NettyEventLoop loop = new NettyEventLoop("prober", Throwable::printStackTrace)) {
            int leader = ledger.findLeader(1);
            int keptMember = leader % 3 + 1;
            int removedFollower = keptMember % 3 + 1;
            AtomicBoolean isRunning = new AtomicBoolean(true);
            CompletableFuture<Integer> changeCount = CompletableFuture.supplyAsync(
                    () -> {
                        int count = 0;
                        while (isRunning.get()) {
                            ledger.setScrubRate(keptMember, ++count);
                        }
                        return count;
                    },
                    Thread::startVirtualThread);

            ledger.startMembers(4, 5);
            String additions = "{'add': ['%s', '%s']}".formatted(ledger.getAddress(4), ledger.getAddress(5));
            assertThat(ledger.sendChange(keptMember, "POST", "/v1/ledger/members", additions)
                            .requireStatus(200)
                            .get("members"))
                    .hasSize(5);
            ledger.waitUntilReady(4, 5);
            String removals = "{'remove': ['ledger-%d', 'ledger-%d']}".formatted(leader, removedFollower);
            ledger.sendChange(4, "POST", "/v1/ledger/members", removals).requireStatus(200);
            assertThat(ledger.getProcess(leader).awaitTermination()).isEmpty();
            assertThat(ledger.getProcess(removedFollower).awaitTermination()).isEmpty();
            isRunning.set(false);

            int expectedCount = changeCount.get();
            assertThat(ledger.getEpoch(5)).isEqualTo(1 + expectedCount);
            MemberClient client = new MemberClient(loop, new NettyTransport(loop, ledger.clusterId, null));
            List<Endpoint> members = Stream.of(keptMember, 4, 5)
                    .map(member -> ledger.getAddress(member).getRpcEndpoint())
                    .toList();
            waitUntil(() -> assertThat(
                            client.askNodes(members, new LedgerRequest.ProbeMajority(0), Duration.ofSeconds(5)))
                    .allSatisfy(response -> assertThat(response)
                            .isInstanceOfSatisfying(Response.ProbeAck.class, ack -> {
                                assertThat(ack.membership().listMembers()).containsExactlyInAnyOrderElementsOf(members);
                                assertThat(ack.epoch()).isEqualTo(1 + expectedCount);
                                assertThat(ack.appliedIndex()).isEqualTo(ack.lastLogIndex());
                            })));
        }
    }

    @Test
    void reportsAStoppedMemberAsAHealthCheckUntilItReturns() throws IOException {
        try (TestLedger ledger = TestLedger.startFounders(directory)) {
            ledger.stopMembers(3);
            for (int member : new int[] {1, 2}) {
                waitUntil(() -> assertThat(
                                ledger.awaitFresh(member, "/v1/cluster").get("checks"))
                        .filteredOn(check -> check.get("code").asString().equals("LEDGER_MEMBER_DOWN"))
                        .singleElement()
                        .satisfies(check -> {
                            assertThat(check.get("severity").asString()).isEqualTo("WARNING");
                            assertThat(check.get("nodes"))
                                    .map(JsonNode::asString)
                                    .containsExactly("ledger-3");
                        }));
            }

            ledger.startMembers(3);
            waitUntil(() -> assertThat(ledger.awaitFresh(1, "/v1/cluster").findValuesAsString("code"))
                    .containsExactly("NO_PLACEMENT"));
        }
    }

    @Test
    void replacesADeadMemberAndRefusesAnAbsentOne() throws IOException {
        try (TestLedger ledger = TestLedger.startFounders(directory)) {
            ledger.stopMembers(3);
            String replacement = "{'add': ['%s'], 'remove': ['ledger-3']}".formatted(ledger.getAddress(4));
            assertThat(ledger.sendChange(1, "POST", "/v1/ledger/members", replacement)
                            .requireStatus(400)
                            .get("message")
                            .asString())
                    .contains("start it");

            ledger.startMembers(4);
            ledger.sendChange(1, "POST", "/v1/ledger/members", replacement).requireStatus(200);
            ledger.waitUntilReady(4);
            ledger.stopMembers(1);
            ledger.setScrubRate(4, 1);
            assertThat(ledger.awaitFresh(4, "/v1/ledger/members").findValuesAsString("name"))
                    .containsExactly("ledger-1", "ledger-2", "ledger-4");
        }
    }

    @Test
    void refusesARemovalThatNeedsAMemberWithAStalledLog() throws Exception {
        try (TestLedger ledger = TestLedger.startFounders(directory)) {
            ledger.startMembers(4, 5);
            String additions = "{'add': ['%s', '%s']}".formatted(ledger.getAddress(4), ledger.getAddress(5));
            ledger.sendChange(1, "POST", "/v1/ledger/members", additions).requireStatus(200);
            ledger.waitUntilReady(4, 5);
            ledger.stopMembers(5);
            int stalledMember = ledger.findLeader(1) == 4 ? 3 : 4;
            Object rpc = RatisTypes.readField(MemberDivergenceTest.getMember(ledger, stalledMember), "rpc");

            synchronized (RatisTypes.readField(rpc, "logWriteLock")) {
                ledger.setScrubRate(1, 1);
                JsonNode refusal = ledger.sendChange(1, "DELETE", "/v1/ledger/members/ledger-2", "")
                        .requireStatus(409);

                assertThat(refusal.get("message").asString()).contains("would have no majority");
            }
        }
    }

    @Test
    void keepsBothVotersOfAnInterruptedReplacementInAnotherChange() throws Exception {
        try (TestLedger ledger = TestLedger.startFounders(directory)) {
            ledger.renameMember(4, "ledger-3");
            ledger.startMembers(4, 5);
            waitUntil(() -> assertThatThrownBy(() -> {
                        RaftMember leader = MemberDivergenceTest.getMember(ledger, ledger.findLeader(1));
                        leader.changeMembers(List.of(ledger.getAddress(4)), List.of(), leader.getStatus(), step -> {
                            if (leader.getStatus().voterSet().voters().size() == 4) {
                                throw new CancellationException(step);
                            }
                        });
                    })
                    .isInstanceOf(CancellationException.class));

            ledger.sendChange(1, "POST", "/v1/ledger/members", "{'add': ['%s']}".formatted(ledger.getAddress(5)))
                    .requireStatus(200);

            assertThat(ledger.awaitFresh(1, "/v1/ledger/members").findValuesAsString("name"))
                    .containsExactly("ledger-1", "ledger-2", "ledger-3", "ledger-3", "ledger-5");
        }
    }

    /** The new member answers, but finds the leader only through a member that starts after Ratis's staging timeout. */
    @Test
    void addsAMemberWhoseAdmissionIsSlow() throws Exception {
        try (TestLedger ledger = TestLedger.startFounders(directory)) {
            ledger.stopMembers(3);
            ledger.waitUntilReady(1, 2);
            ledger.setSeeds(3);
            ledger.startMembers(4);
            ledger.setSeeds(1, 2, 3);
            CompletableFuture<TestLedger.Reply> reply = CompletableFuture.supplyAsync(
                    () -> ledger.sendChange(
                            1, "POST", "/v1/ledger/members", "{'add': ['%s']}".formatted(ledger.getAddress(4))),
                    Thread::startVirtualThread);
            Thread.sleep(Duration.ofSeconds(7));

            ledger.startMembers(3);

            assertThat(reply.get().requireStatus(200).get("members")).hasSize(4);
        }
    }

    @Test
    void bringsMembersUpFromASnapshotWithTheWholeHistory() throws IOException {
        int epochCount = 4300;
        try (TestLedger ledger = TestLedger.startFounders(directory)) {
            int leader = ledger.findLeader(1);
            int follower = leader % 3 + 1;
            ledger.stopMembers(follower);
            ledger.advanceEpochs(leader, epochCount - 1);
            long epoch = ledger.getEpoch(leader);
            assertThat(epoch).isGreaterThanOrEqualTo(epochCount);
            assertThat(TestLedger.listSnapshots(ledger.getDirectory(leader))).hasSizeBetween(1, 3);

            ledger.startMembers(follower, 4);
            ledger.sendChange(leader, "POST", "/v1/ledger/members", "{'add': ['%s']}".formatted(ledger.getAddress(4)))
                    .requireStatus(200);
            for (int member : new int[] {follower, 4}) {
                ledger.waitUntilReady(member);
                ledger.stopMembers(member);
                ledger.startMembers(member);
                assertThat(ledger.awaitFresh(member, "/v1/history?limit=100000").findValues("epoch").stream()
                                .map(JsonNode::asLong))
                        .containsExactlyElementsOf(
                                LongStream.rangeClosed(1, epoch).boxed().toList());
            }
        }
    }
}
