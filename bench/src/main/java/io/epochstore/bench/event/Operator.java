package io.epochstore.bench.event;

import io.epochstore.admin.api.AdminJson;
import io.epochstore.admin.api.OperationRequest;
import io.epochstore.admin.api.OperationStatus;
import io.epochstore.admin.client.AdminClient;
import io.epochstore.admin.client.AdminException;
import io.epochstore.bench.BenchException;
import io.epochstore.bench.workload.Action;
import io.epochstore.common.Polling;
import io.epochstore.core.map.OperationState;
import io.epochstore.core.map.OperationType;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.function.Function;

/** Sends operator events to the admin API. Its waits end only by an interrupt. Thread-safe. */
public final class Operator {
    private static final Duration RETRY_INTERVAL = Duration.ofMillis(200);
    private static final Duration UNLIMITED = Duration.ofDays(30);

    private final AdminClient admin;
    private final Function<String, AdminClient> memberClients;

    /** Takes a client of the whole ledger, and a factory of clients that send once to the member with a given name. */
    public Operator(AdminClient admin, Function<String, AdminClient> memberClients) {
        this.admin = admin;
        this.memberClients = memberClients;
    }

    /** Repeats the request until it is accepted, and returns the operation's ID. Each error goes to {@code errorListener}. */
    public long submitUntilAccepted(Action action, List<String> names, Consumer<AdminException> errorListener) {
        String idempotencyKey = UUID.randomUUID().toString();
        boolean isOutcomeUnknown = false;
        while (true) {
            try {
                OperationStatus operation = admin.submitOperation(createRequest(action, names), idempotencyKey);
                if (operation.state() != OperationState.REFUSED) {
                    return operation.id();
                }
                isOutcomeUnknown = false;
            } catch (AdminException e) {
                errorListener.accept(e);
                isOutcomeUnknown = e.getCode().equals(AdminException.OUTCOME_UNKNOWN)
                        || (isOutcomeUnknown && !e.getCode().equals(AdminException.UNSAFE));
            }
            // A refusal is final for its key. An unknown outcome is resolved only under the same key.
            idempotencyKey =
                    isOutcomeUnknown ? idempotencyKey : UUID.randomUUID().toString();
            Polling.sleep(RETRY_INTERVAL);
        }
    }

    /** Waits until the operation is done, or throws a {@link BenchException} if it ends otherwise. */
    public void waitUntilDone(long operationId, Consumer<OperationStatus> progressListener) {
        OperationStatus operation = admin.waitForOperation(operationId, UNLIMITED, progressListener);
        if (operation.state() != OperationState.DONE) {
            throw new BenchException("ended as %s", AdminJson.createDocument(operation));
        }
    }

    /** Sends one declaration of loss, and returns whether it was accepted. */
    boolean tryDeclareLoss(List<String> names) {
        try {
            return admin.submitOperation(createRequest(OperationType.DECLARE_LOSS, names))
                            .state()
                    != OperationState.REFUSED;
        } catch (AdminException e) {
            return false;
        }
    }

    /** Sends the request once to one member, and returns the code of its refusal, or throws a {@link BenchException}. */
    String requireRefusal(Action action, List<String> names, String memberName) {
        try (AdminClient member = memberClients.apply(memberName)) {
            OperationStatus operation = member.submitOperation(createRequest(action, names));
            throw new BenchException(
                    "expected a refusal, but %s answered %s", memberName, AdminJson.createDocument(operation));
        } catch (AdminException e) {
            if (!e.isRefusal()) {
                throw new BenchException(
                        "expected a refusal, but got %s %s", e.getCode(), String.valueOf(e.getMessage()));
            }
            return e.getCode();
        }
    }

    private static OperationRequest createRequest(Action action, List<String> names) {
        return createRequest(OperationType.valueOf(action.name()), names);
    }

    private static OperationRequest createRequest(OperationType type, List<String> names) {
        return OperationRequest.of(type, names).withReason("benchmark");
    }
}
