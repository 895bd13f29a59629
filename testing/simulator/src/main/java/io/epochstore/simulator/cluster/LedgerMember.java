package io.epochstore.simulator.cluster;

import io.epochstore.core.runtime.Endpoint;
import io.epochstore.core.runtime.EventLoop;
import io.epochstore.ledger.coordinator.Coordinator;
import io.epochstore.ledger.coordinator.CoordinatorConfig;
import io.epochstore.ledger.coordinator.LedgerAdmin;
import io.epochstore.ledger.log.LedgerLog;
import io.epochstore.ledger.log.LogStatus;
import io.epochstore.ledger.log.SubmitResult;
import io.epochstore.ledger.state.Command;
import io.epochstore.ledger.state.LedgerFormat;
import io.epochstore.ledger.state.LedgerState;
import io.epochstore.ledger.state.StateMachine;
import io.epochstore.testkit.SimulatedLoop;
import io.epochstore.testkit.SimulatedTransport;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A ledger process: the production coordinator on one member's view of the {@link OrderedLog}. */
public final class LedgerMember {
    private static final long SUBMIT_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(2);
    private static final int MAX_REPLAYED_ENTRIES = 8;

    private final Environment environment;
    private final OrderedLog log;
    private final Endpoint endpoint;
    private final CoordinatorConfig config;
    private @Nullable MemberProcess process;
    private long wallClockOffsetMillis;
    private boolean isDiscarded;

    /** The highest committed index that was ever in this member's log. It decides the membership that it reports. */
    private int membershipIndex;

    LedgerMember(Environment environment, OrderedLog log, Endpoint endpoint, CoordinatorConfig config) {
        this.environment = environment;
        this.log = log;
        this.endpoint = endpoint;
        this.config = config;
    }

    public Endpoint getEndpoint() {
        return endpoint;
    }

    public boolean isRunning() {
        return process != null;
    }

    public SimulatedLoop getLoop() {
        return Objects.requireNonNull(process).loop;
    }

    /** Runs {@code call} on the member's loop. Does nothing if the process is stopped. */
    public void callAdmin(Consumer<LedgerAdmin> call) {
        if (process != null) {
            LedgerAdmin admin = process.coordinator.getAdmin();
            process.loop.execute(() -> call.accept(admin));
        }
    }

    /** Starts with an empty directory or an old snapshot, and has caught up once a leader has sent it the rest. */
    public void start() {
        if (process == null && !isDiscarded) {
            environment.trace(() -> "start " + this);
            process = new MemberProcess();
        }
    }

    /** A member that has been replaced stays stopped. */
    public void stop() {
        if (process != null) {
            isDiscarded = !log.isMember(this);
            environment.trace(() -> "stop " + this);
            process.loop.kill();
            process = null;
        }
    }

    public void shiftWallClock(long deltaMillis) {
        wallClockOffsetMillis += deltaMillis;
        if (process != null) {
            process.loop.shiftWallClock(deltaMillis);
        }
    }

    @Override
    public String toString() {
        return endpoint.name();
    }

    boolean isResponsive() {
        return process != null && !process.loop.isPaused();
    }

    /** Whether the member believes that it leads. */
    boolean isLeading() {
        return process != null && process.isLeading;
    }

    void beginTerm() {
        Objects.requireNonNull(process).isLeading = true;
        process.termStartIndex = log.getCommitIndex();
    }

    void stepDown() {
        if (process != null && isResponsive()) {
            process.isLeading = false;
            process.knownLeader = null;
        }
    }

    void setLastLogIndex(int logIndex) {
        if (process != null) {
            process.lastLogIndex = logIndex;
            membershipIndex = Math.min(logIndex, log.getCommitIndex());
        }
    }

    boolean isBehind(int commitIndex, LedgerMember leader) {
        return process != null && (process.appliedIndex < commitIndex || !leader.equals(process.knownLeader));
    }

    void deliverEntries(int commitIndex, LedgerMember leader, long delayNanos) {
        MemberProcess receiver = Objects.requireNonNull(process);
        if (!equals(leader)) {
            receiver.isLeading = false;
            setLastLogIndex(commitIndex);
        }
        receiver.loop.schedule(delayNanos, () -> receiver.applyEntries(commitIndex, leader));
    }

    private final class MemberProcess implements LedgerLog {
        final SimulatedLoop loop = environment.scheduler.createLoop();
        final Coordinator coordinator;

        @Nullable
        LedgerMember knownLeader;

        boolean isLeading;
        boolean isCaughtUp;
        int appliedIndex;
        int lastLogIndex;
        int termStartIndex;

        MemberProcess() {
            loop.shiftWallClock(wallClockOffsetMillis);
            SimulatedTransport transport = environment.network.attach(endpoint, loop);
            coordinator = new Coordinator(config, loop, transport, this);
            transport.setRequestHandler(coordinator);
            coordinator.serveDatagrams(transport);
            appliedIndex = log.getRecoveryIndex();
            if (log.getCommitIndex() > 0 && environment.drawChance(0.7)) {
                appliedIndex = Math.max(appliedIndex, environment.random.nextInt(log.getCommitIndex()) + 1);
            }
            if (appliedIndex > 0) {
                lastLogIndex = appliedIndex;
                coordinator.acceptState(appliedIndex, recoverState(appliedIndex));
            }
            coordinator.start();
        }

        @Override
        public LogStatus getStatus() {
            boolean isLeader = isLeading && LedgerMember.this.equals(knownLeader) && appliedIndex >= termStartIndex;
            String leaderName = knownLeader == null ? null : knownLeader.endpoint.name();
            return new LogStatus(
                    endpoint.name(),
                    leaderName,
                    isLeader,
                    isCaughtUp,
                    lastLogIndex,
                    log.getMembershipAt(membershipIndex));
        }

        @Override
        public void submitCommand(Command command, Consumer<SubmitResult> callback) {
            if (!isLeading) {
                loop.execute(() -> callback.accept(new SubmitResult.NotLeader()));
                return;
            }
            long deadlineNanos = loop.readNanos() + SUBMIT_TIMEOUT_NANOS;
            EventLoop.Timer timer = loop.schedule(SUBMIT_TIMEOUT_NANOS, () -> {
                environment.countPath("ledger.unknown_outcome");
                callback.accept(new SubmitResult.Unknown("no commit within the timeout"));
            });
            log.appendCommand(LedgerMember.this, command, transition -> {
                if (loop.readNanos() - deadlineNanos < 0) {
                    timer.cancel();
                    loop.execute(() -> callback.accept(new SubmitResult.Committed(transition.outcome())));
                }
            });
        }

        @Override
        public void yieldLeadership() {
            environment.trace(() -> "yield " + LedgerMember.this);
            stepDown();
        }

        /** All members share the transitions of the log, which saves computing each of them several times. */
        void applyEntries(int commitIndex, LedgerMember leader) {
            if (commitIndex - appliedIndex > MAX_REPLAYED_ENTRIES && environment.drawChance(0.5)) {
                environment.countPath("ledger.snapshot_installed");
                appliedIndex = commitIndex;
                coordinator.acceptState(appliedIndex, recoverState(appliedIndex));
            }
            while (appliedIndex < commitIndex) {
                appliedIndex++;
                coordinator.acceptTransition(
                        appliedIndex, log.getEntry(appliedIndex).transition());
            }
            if (appliedIndex == commitIndex) {
                knownLeader = leader;
                isCaughtUp = true;
            }
        }

        /** Decodes a snapshot and replays the entries after it, which checks that the state machine is deterministic. */
        private LedgerState recoverState(int logIndex) {
            int snapshotIndex =
                    Math.max(log.getRecoveryIndex(), logIndex - environment.random.nextInt(MAX_REPLAYED_ENTRIES));
            LedgerState state = LedgerFormat.decodeSnapshot(LedgerFormat.encodeSnapshot(log.getStateAt(snapshotIndex)));
            for (int index = snapshotIndex + 1; index <= logIndex; index++) {
                Command command = LedgerFormat.decodeCommand(log.getEntry(index).command());
                state = StateMachine.applyCommand(state, command).state();
            }
            Invariant.ORDERED_HISTORY.require(
                    state.equals(log.getStateAt(logIndex)),
                    () -> "%s recovered another state for logIndex=%d".formatted(endpoint.name(), logIndex));
            return state;
        }
    }
}
