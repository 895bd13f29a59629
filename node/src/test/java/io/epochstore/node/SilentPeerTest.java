package io.epochstore.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochstore.core.message.BlobRequest.Put;
import io.epochstore.core.message.Request;
import io.epochstore.core.message.SyncRequest;
import io.epochstore.core.runtime.Endpoint;
import io.epochstore.testkit.NetworkObserver;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** How a node paces and redirects its requests when a ledger member or a peer does not answer. */
class SilentPeerTest extends NodeTestBase {
    /** The poll of a silent member would time out only after 7 s. */
    @Test
    void movesTheMapPollAwayFromASilentMember() {
        Map<Endpoint, List<Long>> pollTimesByNode = new HashMap<>();
        network.addObserver(new NetworkObserver() {
            @Override
            public void observeRequest(Endpoint node, Endpoint member, Request request) {
                if (request instanceof Request.GetMap getMap && getMap.waitMillis() > 0) {
                    pollTimesByNode
                            .computeIfAbsent(node, _ -> new ArrayList<>())
                            .add(scheduler.readNanos());
                }
            }
        });
        network.isolate(ScriptedLedger.MEMBERS.getLast());

        scheduler.runFor(Duration.ofSeconds(30));

        assertThat(pollTimesByNode).hasSize(nodes.size());
        assertThat(pollTimesByNode.values())
                .allSatisfy(times -> assertThat(listIntervalsMillis(times))
                        .hasSizeGreaterThan(10)
                        .allMatch(millis -> millis < 7000));
    }

    @Test
    void adoptsAnEpochFromAnotherMemberWhileItsPollIsUnanswered() {
        network.setMessageFilter(
                (_, _, message) -> message instanceof Request.GetMap getMap && getMap.waitMillis() > 0);
        scheduler.runFor(Duration.ofSeconds(1));

        long epoch = replaceNode0WithNode3(List.of());

        assertThat(nodes).allMatch(node -> node.getReportedEpoch() == epoch);
    }

    @Test
    void backsOffPullsFromAFailingPeerAndCatchesUpOnceItAnswers() {
        List<Long> pullTimes = new ArrayList<>();
        network.setMessageFilter((source, target, message) -> {
            boolean isPull = message instanceof SyncRequest.PullLogs;
            if (isPull && source.equals(getEndpoint(1)) && target.equals(getEndpoint(0))) {
                pullTimes.add(scheduler.readNanos());
            }
            return isPull;
        });
        call(0, new Put(firstEpoch, DIGEST, CONTENT));

        waitUntil(() -> pullTimes.size() == 3);
        waitUntil(() -> pullTimes.size() == 7);

        // Each interval is the pull's timeout of 3 s, and the backoff.
        assertThat(listIntervalsMillis(pullTimes)).containsExactly(3100L, 3200L, 3400L, 3800L, 4600L, 4600L);
        network.setMessageFilter((_, _, _) -> false);
        waitUntil(() -> holds(1, DIGEST));
    }

    private static List<Long> listIntervalsMillis(List<Long> timesNanos) {
        return IntStream.range(1, timesNanos.size())
                .mapToObj(index -> TimeUnit.NANOSECONDS.toMillis(timesNanos.get(index) - timesNanos.get(index - 1)))
                .toList();
    }
}
