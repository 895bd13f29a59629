package io.epochstore.ledger.coordinator;

import io.epochstore.core.admission.Deadline;
import io.epochstore.core.map.MapDelta;
import io.epochstore.core.message.ErrorCode;
import io.epochstore.core.message.LedgerRequest;
import io.epochstore.core.message.Request;
import io.epochstore.core.message.Response;
import io.epochstore.core.probe.ProbeMessage;
import io.epochstore.core.probe.ProbeSocket;
import io.epochstore.core.rpc.RequestHandler;
import io.epochstore.core.rpc.Transport;
import io.epochstore.core.runtime.DatagramTransport;
import io.epochstore.core.runtime.EventLoop;
import io.epochstore.core.settings.Settings;
import io.epochstore.ledger.diagnostics.ReportTable;
import io.epochstore.ledger.log.LedgerLog;
import io.epochstore.ledger.log.LogListener;
import io.epochstore.ledger.log.LogStatus;
import io.epochstore.ledger.planner.NodeObservation;
import io.epochstore.ledger.state.Command;
import io.epochstore.ledger.state.LedgerState;
import io.epochstore.ledger.state.Transition;
import io.epochstore.ledger.status.MemberFacts;
import java.util.List;
import java.util.NavigableMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A ledger member apart from its log: it serves the storage nodes, and while it leads, it turns their heartbeats and the
 * operators' requests into commands. Confined to one event loop, on which it does nothing that visits every partition.
 */
public final class Coordinator implements RequestHandler, LogListener {
    private static final long TICK_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    /** A tick that is this late means that the member itself was paused. */
    private static final long PAUSE_NANOS = TimeUnit.SECONDS.toNanos(1);

    /** For what no event announces: free space, backfill counters, and commands whose outcome was unknown. */
    private static final long REVIEW_NANOS = TimeUnit.SECONDS.toNanos(2);

    private final CoordinatorConfig config;
    private final EventLoop loop;
    private final LocalLedger ledger;
    private final MapPublisher publisher;
    private final ProbeResponder probes;
    private final HeartbeatTable heartbeats;
    private final ReportTable diagnostics = new ReportTable();
    private final MovedBytesRecorder movedBytes;
    private final Registrar registrar;
    private final ReportBatcher reports;
    private final AbsenceTimers absences;
    private final MemberViews memberViews;
    private final PeerSurvey survey;
    private final FailureDetector failureDetector;
    private final FullnessDetector fullnessDetector;
    private final ReachabilityProbe reachabilityProbe;
    private final PlacementDriver placement;
    private final RetentionDriver retention;
    private final QuotaDetector quotaDetector;
    private final LedgerAdmin admin;

    private RepairBudget repairBudget = RepairBudget.divideRates(Settings.DEFAULTS, List.of());
    private long lastTickNanos;
    private boolean wasLeader;
    private boolean isInitializing;

    public Coordinator(CoordinatorConfig config, EventLoop loop, Transport transport, LedgerLog log) {
        this.config = config;
        this.loop = loop;
        ledger = new LocalLedger(loop, log);
        publisher = new MapPublisher(loop);
        probes = new ProbeResponder(loop, ledger);
        heartbeats = new HeartbeatTable(loop);
        movedBytes = new MovedBytesRecorder(ledger, heartbeats);
        registrar = new Registrar(loop, transport, ledger, movedBytes);
        reports = new ReportBatcher(loop, ledger, heartbeats);
        absences = new AbsenceTimers(loop);
        memberViews = new MemberViews(loop, transport, ledger, absences);
        survey = new PeerSurvey(loop, transport, ledger, heartbeats);
        failureDetector = new FailureDetector(loop, ledger, survey, absences);
        fullnessDetector = new FullnessDetector(loop, ledger);
        reachabilityProbe = new ReachabilityProbe(loop, transport, ledger, heartbeats, survey);
        placement = new PlacementDriver(loop, transport, ledger, heartbeats);
        retention = new RetentionDriver(loop, transport, ledger);
        quotaDetector = new QuotaDetector(loop, ledger);
        admin = new AdminService(loop, transport, ledger, heartbeats, diagnostics, this::collectMemberFacts);
    }

    /** Starts the timers. Called once, on the loop. */
    public void start() {
        lastTickNanos = loop.readNanos();
        loop.scheduleRepeating(TICK_NANOS, this::runTick);
        loop.scheduleRepeating(MemberViews.POLL_INTERVAL_NANOS, memberViews::pollMembers);
        loop.scheduleRepeating(REVIEW_NANOS, () -> {
            movedBytes.recordCounters();
            probes.removeKeysOfAbsentNodes();
            placement.requestPlan();
        });
    }

    /** Answers the majority probes that arrive at {@code datagrams}, which has the address of the RPC port. */
    public void serveDatagrams(DatagramTransport datagrams) {
        var socket = new ProbeSocket(datagrams);
        socket.setProbeReceiver(message -> {
            if (message instanceof ProbeMessage.Batch batch) {
                probes.answerBatch(batch, socket);
            }
        });
    }

    public LedgerAdmin getAdmin() {
        return admin;
    }

    @Override
    public void handleRequest(Request request, Consumer<Response> responder) {
        handleRequest(request, loop.readNanos(), Deadline.NONE, responder);
    }

    @Override
    public void handleRequest(Request request, long sendNanos, long deadlineNanos, Consumer<Response> responder) {
        switch (request) {
            case LedgerRequest.ProbeMajority probe -> responder.accept(probes.answerProbe(probe));
            case LedgerRequest.Heartbeat heartbeat -> responder.accept(handleHeartbeat(heartbeat, sendNanos));
            case LedgerRequest.ReportDiagnostics report -> {
                diagnostics.recordReport(
                        ledger.getMap(), report, sendNanos == UNKNOWN_SEND_NANOS ? loop.readNanos() : sendNanos);
                responder.accept(Response.DONE);
            }
            case LedgerRequest.GetMemberView _ -> responder.accept(memberViews.createView());
            case Request.GetMap getMap -> publisher.handleGetMap(getMap, responder);
            case LedgerRequest.Register register -> registrar.handleRegister(register, responder);
            default ->
                responder.accept(new Response.Failure(
                        ErrorCode.INVALID_REQUEST,
                        "a ledger member does not serve " + request.getClass().getSimpleName()));
        }
    }

    private Response handleHeartbeat(LedgerRequest.Heartbeat heartbeat, long sendNanos) {
        LogStatus status = ledger.getStatus();
        if (heartbeats.recordHeartbeat(heartbeat, sendNanos) && status.isLeader()) {
            reports.addReports(heartbeat);
        }
        if (heartbeats.checkExpiry(heartbeat.nodeId(), sendNanos)) {
            return new Response.Failure(ErrorCode.EXPIRED, "the heartbeat arrived too late");
        }
        return new Response.HeartbeatAck(
                ledger.getReportedEpoch(status),
                status.isLeader(),
                status.membership().version(),
                repairBudget.getRate(heartbeat.statistics()),
                loop.readWallClockMillis());
    }

    @Override
    public void acceptTransition(long logIndex, Transition transition) {
        adoptState(logIndex, transition.state(), transition.delta());
    }

    @Override
    public void acceptState(long logIndex, LedgerState state) {
        adoptState(logIndex, state, null);
    }

    private void adoptState(long logIndex, LedgerState state, @Nullable MapDelta delta) {
        LedgerState oldState = ledger.getState();
        ledger.setState(logIndex, state);
        heartbeats.adoptMap(state.map());
        absences.adoptState(state);
        retention.adoptState(oldState, state);
        publisher.publishMap(state.map(), delta);
        if (state.getEpoch() != oldState.getEpoch() || state.lastOperationId() != oldState.lastOperationId()) {
            placement.requestPlan();
        }
    }

    private void runTick() {
        long nowNanos = loop.readNanos();
        boolean isLeader = ledger.getStatus().isLeader();
        if (nowNanos - lastTickNanos > PAUSE_NANOS || (isLeader && !wasLeader)) {
            heartbeats.startGracePeriod();
            placement.requestPlan();
        }
        lastTickNanos = nowNanos;
        wasLeader = isLeader;
        if (isLeader && ledger.getState().getEpoch() == 0) {
            initializeLedger();
        }
        publisher.answerDuePolls();
        probes.updateSpacing(heartbeats.getNodeCount());
        NavigableMap<Integer, NodeObservation> observations = heartbeats.observeNodes();
        PeerEvidence peers = new PeerEvidence(ledger.getMap(), observations);
        reachabilityProbe.sendDuePings(peers);
        survey.startDueRounds(peers);
        memberViews.checkContact(peers);
        failureDetector.evaluateNodes(peers, memberViews.isIsolated());
        fullnessDetector.evaluateNodes(observations);
        placement.checkEvidence(observations);
        retention.submitDueCommands(observations);
        quotaDetector.evaluateUsage(observations);
        repairBudget = RepairBudget.divideRates(ledger.getMap().settings(), observations.values());
    }

    private void initializeLedger() {
        if (!isInitializing) {
            isInitializing = true;
            Command command = new Command.Initialize(
                    loop.readWallClockMillis(), config.clusterId(), config.partitionBits(), config.initialSettings());
            ledger.submitCommand(command, _ -> isInitializing = false);
        }
    }

    private MemberFacts collectMemberFacts() {
        return new MemberFacts(ledger.getStatus(), registrar.getRefusedEpoch(), movedBytes.getTotalBytes());
    }
}
