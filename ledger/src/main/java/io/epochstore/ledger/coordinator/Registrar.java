package io.epochstore.ledger.coordinator;

import io.epochstore.core.map.NodeInfo;
import io.epochstore.core.map.NodeState;
import io.epochstore.core.message.ErrorCode;
import io.epochstore.core.message.LedgerRequest;
import io.epochstore.core.message.Request;
import io.epochstore.core.message.Response;
import io.epochstore.core.rpc.Transport;
import io.epochstore.core.runtime.Endpoint;
import io.epochstore.core.runtime.EventLoop;
import io.epochstore.core.runtime.Lane;
import io.epochstore.ledger.log.LogStatus;
import io.epochstore.ledger.log.SubmitResult;
import io.epochstore.ledger.state.Command;
import io.epochstore.ledger.state.Outcome;
import io.epochstore.ledger.state.Registration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/** Batches registrations (P1), so that a fleet that starts at once takes a few epochs. */
final class Registrar {
    private static final long GATHER_NANOS = TimeUnit.MILLISECONDS.toNanos(20);
    private static final long MIN_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(250);
    private static final long PING_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(1);

    /** Longer than a node waits between two attempts. */
    private static final long REFUSAL_MEMORY_NANOS = TimeUnit.SECONDS.toNanos(30);

    private static final int MAX_BATCH_SIZE = 256;
    private static final int MAX_WAITING = 8192;

    /** Bounds the log entry. */
    private static final int MAX_BATCH_LOST_PARTITIONS = 65_536;

    /** A registration and its sender. */
    private record Waiter(LedgerRequest.Register request, Consumer<Response> responder) {}

    private final EventLoop loop;
    private final Transport transport;
    private final LocalLedger ledger;
    private final MovedBytesRecorder movedBytes;
    private final BatchTrigger trigger;
    private final Deque<Waiter> waiters = new ArrayDeque<>();
    private long refusedEpoch;
    private long refusalNanos;

    Registrar(EventLoop loop, Transport transport, LocalLedger ledger, MovedBytesRecorder movedBytes) {
        this.loop = loop;
        this.transport = transport;
        this.ledger = ledger;
        this.movedBytes = movedBytes;
        trigger = new BatchTrigger(loop, GATHER_NANOS, MIN_INTERVAL_NANOS, this::submitBatch);
    }

    /** Returns the stored epoch of a node that lately registered from beyond the ledger's history, or 0. */
    long getRefusedEpoch() {
        return loop.readNanos() - refusalNanos < REFUSAL_MEMORY_NANOS ? refusedEpoch : 0;
    }

    void handleRegister(LedgerRequest.Register request, Consumer<Response> responder) {
        if (!ledger.isLeader()) {
            responder.accept(createNotLeader());
            return;
        }
        Response.Failure refusal = Registration.findRefusal(ledger.getState(), request);
        if (refusal != null) {
            if (refusal.code() == ErrorCode.UNAVAILABLE) {
                refusedEpoch = request.storedEpoch();
                refusalNanos = loop.readNanos();
            }
            responder.accept(refusal);
            return;
        }
        Endpoint endpoint = request.profile().endpoint();
        String error = RegistrationValidation.findError(request);
        if (error != null) {
            responder.accept(new Response.Failure(ErrorCode.REGISTRATION_REFUSED, error));
            return;
        }
        NodeInfo old = ledger.getMap().findNode(endpoint.name());
        if (old == null
                || old.state() == NodeState.RETIRED
                || ledger.getState().getNodeRecord(old.id()).startId().equals(request.startId())) {
            addWaiter(new Waiter(request, responder));
        } else {
            checkOldProcess(old, new Waiter(request, responder));
        }
    }

    /** A process may take over a name, but not while the process that has registered under it still answers. */
    private void checkOldProcess(NodeInfo old, Waiter waiter) {
        transport.sendRequest(old.endpoint(), Lane.INTERACTIVE, new Request.Ping(), PING_TIMEOUT_NANOS, response -> {
            boolean isRunning = switch (response) {
                case Response.Pong pong -> pong.incarnation() == old.incarnation();
                case Response.Failure failure -> failure.code() == ErrorCode.STARTING;
                default -> false;
            };
            if (isRunning) {
                String message = "another process with this name is running at " + old.endpoint();
                waiter.responder().accept(new Response.Failure(ErrorCode.REGISTRATION_REFUSED, message));
            } else {
                addWaiter(waiter);
            }
        });
    }

    private void addWaiter(Waiter waiter) {
        if (waiters.size() >= MAX_WAITING) {
            waiter.responder().accept(new Response.Failure(ErrorCode.OVERLOADED, MAX_WAITING + " registrations wait"));
            return;
        }
        waiters.add(waiter);
        trigger.requestRun();
    }

    private boolean submitBatch(Runnable onFinished) {
        List<Waiter> batch = new ArrayList<>();
        int lostPartitionCount = 0;
        while (!waiters.isEmpty() && batch.size() < MAX_BATCH_SIZE && lostPartitionCount < MAX_BATCH_LOST_PARTITIONS) {
            batch.add(waiters.remove());
            lostPartitionCount += batch.getLast().request().lostPartitions().size();
        }
        if (batch.isEmpty()) {
            return false;
        }
        if (!waiters.isEmpty()) {
            trigger.requestRun();
        }
        // The next heartbeats of these nodes overwrite their counters.
        movedBytes.recordCounters();
        List<LedgerRequest.Register> requests =
                batch.stream().map(Waiter::request).toList();
        ledger.submitCommand(new Command.RegisterNodes(loop.readWallClockMillis(), requests), result -> {
            for (int index = 0; index < batch.size(); index++) {
                batch.get(index).responder().accept(getResponse(result, index));
            }
            onFinished.run();
        });
        return true;
    }

    private Response getResponse(SubmitResult result, int index) {
        return switch (result) {
            case SubmitResult.Committed(Outcome.Registrations(List<Response> responses)) -> responses.get(index);
            case SubmitResult.NotLeader(String cause) when ledger.isLeader() -> createNoQuorum(cause);
            case SubmitResult.Unknown(String cause) when ledger.isLeader() -> createNoQuorum(cause);
            default -> createNotLeader();
        };
    }

    private Response createNoQuorum(String cause) {
        return new Response.Failure(
                ErrorCode.NO_QUORUM,
                "leader=%s cannot commit a registration: %s"
                        .formatted(ledger.getStatus().memberName(), cause));
    }

    private Response createNotLeader() {
        LogStatus status = ledger.getStatus();
        String leaderName = Objects.requireNonNullElse(status.leaderName(), "unknown");
        return new Response.Failure(
                ErrorCode.NOT_LEADER,
                "%s cannot commit a registration; leader=%s".formatted(status.memberName(), leaderName));
    }
}
