package io.epochstore.bench.event;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpServer;
import io.epochstore.admin.client.AdminClient;
import io.epochstore.bench.Fixtures;
import io.epochstore.bench.RunClock;
import io.epochstore.bench.check.MapTimeline;
import io.epochstore.bench.workload.Event;
import io.epochstore.bench.workload.Workload;
import io.epochstore.common.Polling;
import io.epochstore.core.map.ClusterMap;
import io.epochstore.core.map.NodeInfo;
import io.epochstore.core.map.NodeState;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Runs events against an admin API that refuses a number of requests, and whose operations end when the test says so. */
class EventRunnerTest {
    private static final String REFUSED_DRAIN = "{'at_s': 0, 'action': 'drain', 'expect': 'refused'}";

    private final ClusterMap map = Fixtures.createMap(1, 6, 0);
    private final MapTimeline maps = new MapTimeline(map);
    private final FaultLog faults = new FaultLog();
    private final RunClock clock = RunClock.createStartingIn(0);
    private final AtomicInteger submissionCount = new AtomicInteger();
    private volatile int refusalCount;
    private volatile String operationState = "done";
    private volatile List<String> blockers = List.of();
    private HttpServer server;

    @BeforeEach
    void startServer() throws IOException {
        server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0, "/", exchange -> {
            if (new String(exchange.getRequestBody().readAllBytes(), StandardCharsets.UTF_8).contains("declare_loss")) {
                refusalCount = 0;
                operationState = "done";
            }
            boolean isRefused =
                    exchange.getRequestMethod().equals("POST") && submissionCount.incrementAndGet() <= refusalCount;
            String body = isRefused
                    ? "{\"code\": \"UNSAFE\", \"blockers\": %s}".formatted(blockers)
                    : "{\"id\": \"1\", \"state\": \"%s\", \"blockers\": %s}".formatted(operationState, blockers);
            exchange.sendResponseHeaders(isRefused ? 409 : 200, body.length());
            exchange.getResponseBody().write(body.getBytes(StandardCharsets.UTF_8));
            exchange.close();
        });
        server.start();
    }

    @AfterEach
    void stopServer() {
        server.stop(0);
    }

    @Test
    void retriesUntilAccepted() throws InterruptedException {
        refusalCount = 2;

        assertThat(runEvents("{'at_s': 0, 'action': 'drain'}").listResults()).allMatch(EventResult::expected);
        assertThat(submissionCount).hasValue(3);
    }

    @Test
    void injectsFaultDuringDrainButDelaysRetirement() throws InterruptedException {
        operationState = "running";
        EventRunner runner = startEvents("""
                {'at_s': 0, 'action': 'drain', 'label': 'a'}, {'at_s': 0, 'action': 'kill', 'select': 'a'},
                {'at_s': 0, 'action': 'retire', 'select': 'a'}, {'at_s': 0, 'action': 'wipe', 'select': 'a'}""");

        Polling.waitUntil(
                "the kill",
                Duration.ofMinutes(1),
                () -> runner.listResults().get(1).expected());

        assertThat(runner.listResults().subList(2, 4)).allMatch(result -> result.startS() == null);
        runner.finishEvents(0);
        assertThat(runner.listResults()).extracting(EventResult::expected).containsExactly(false, true, false, false);
        assertThat(submissionCount).hasValue(1);
    }

    @ParameterizedTest
    @CsvSource({
        "kill, true, NO_COVER, true",
        "kill, false, NO_COVER, true",
        "kill, true, NO_COVER TOO_FEW_COPIES, false",
        "restart, true, NO_COVER, false"
    })
    void declaresLossOnlyOfKilledNodesAndOnlyForAMissingCover(
            String fault, boolean isRefused, String blockerCodes, boolean isDeclarationExpected)
            throws InterruptedException {
        refusalCount = isRefused ? Integer.MAX_VALUE : 0;
        operationState = "blocked";
        blockers = Stream.of(blockerCodes.split(" ", -1))
                .map(code -> "{\"code\": \"%s\"}".formatted(code))
                .toList();

        EventRunner runner =
                startEvents("{'at_s': 0, 'action': '%s', 'label': 'a'}, {'at_s': 0, 'action': 'retire', 'select': 'a'}"
                        .formatted(fault));
        runner.finishEvents(RunClock.toNanos(isDeclarationExpected ? 60 : 7));

        EventResult retirement = runner.listResults().getLast();
        assertThat(retirement.expected()).isEqualTo(isDeclarationExpected);
        assertThat(retirement.declaredLost()).isEqualTo(isDeclarationExpected ? List.of("node-0") : List.of());
    }

    @Test
    void reportsAcceptanceOfRequestThatMustBeRefused() throws InterruptedException {
        assertThat(runEvents(REFUSED_DRAIN).listResults().getFirst().outcome()).startsWith("expected a refusal");
    }

    @Test
    void reportsRefusedRequestThatTakesEffectLater() throws InterruptedException {
        refusalCount = 1;
        EventRunner runner = runEvents(REFUSED_DRAIN);
        assertThat(runner.listResults().getFirst().expected()).isTrue();

        List<NodeInfo> nodes = map.nodes().stream()
                .map(node -> node.withState(NodeState.DRAINING, 0))
                .toList();
        maps.addMap(
                clock.readNanos(),
                new ClusterMap(map.clusterId(), 2, 4, map.settings(), nodes, map.assignments(), List.of()));

        assertThat(runner.listResults().getFirst().expected()).isFalse();
    }

    private EventRunner runEvents(String events) throws InterruptedException {
        EventRunner runner = startEvents(events);
        runner.finishEvents(RunClock.toNanos(60));
        return runner;
    }

    private EventRunner startEvents(String events) {
        Workload workload = Fixtures.createWorkload(events);
        FaultInjector injector = new InertInjector();
        Operator operator = new Operator(createAdminClient(), _ -> createAdminClient());
        EventRunner runner = new EventRunner(workload, clock, maps, faults, injector, operator);
        runner.startEvents();
        return runner;
    }

    private static final class InertInjector implements FaultInjector {
        @Override
        public boolean hasFixedSchedule() {
            return false;
        }

        @Override
        public List<String> selectProcesses(Event event, Set<String> busyNames) {
            return List.of("node-0");
        }

        @Override
        public List<String> listLedgerNames() {
            return Fixtures.LEDGER_NAMES;
        }

        @Override
        public Cut selectCut(Event event, List<String> names) {
            return new Cut(names, Set.of());
        }

        @Override
        public void killProcess(String name) {}

        @Override
        public void wipeProcess(String name) {}

        @Override
        public void startProcesses(List<String> names) {}

        @Override
        public Runnable pauseProcesses(List<String> names) {
            return () -> {};
        }

        @Override
        public Runnable partitionNetwork(Cut cut) {
            return () -> {};
        }
    }

    private AdminClient createAdminClient() {
        return new AdminClient(
                List.of(URI.create("http://127.0.0.1:" + server.getAddress().getPort())), "token", null);
    }
}
