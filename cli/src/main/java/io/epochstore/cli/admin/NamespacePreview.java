package io.epochstore.cli.admin;

import io.epochstore.admin.api.AdminRoute;
import io.epochstore.admin.api.NamespaceList;
import io.epochstore.admin.api.NamespaceStatus;
import io.epochstore.admin.api.OperationRequest;
import io.epochstore.admin.api.OperationStatus;
import io.epochstore.admin.client.AdminClient;
import io.epochstore.admin.client.AdminException;
import io.epochstore.admin.client.AdminResponse;
import io.epochstore.cli.common.CommandException;
import io.epochstore.cli.common.ExitCode;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The dry run of a request, and the state of its namespace from then until {@code epoch}.
 *
 * @param definition null if no namespace has the name
 */
record NamespacePreview(long epoch, @Nullable Definition definition, OperationStatus operation) {
    /** What operators decide about a namespace. Ticks and reports change none of it. */
    record Definition(
            long id,
            boolean closed,
            @Nullable String retention,
            @Nullable Long quotaBytes,
            List<Long> operationIds) {}

    /** A namespace in use grows while the operator reads, so a confirmation covers this factor of its counts. */
    private static final double MAX_GROWTH_FACTOR = 1.1;

    /** The dry run takes seconds, in which a drain makes many epochs. So it is only enclosed by two equal definitions. */
    static NamespacePreview fetchPreview(AdminClient client, OperationRequest request) {
        Definition definition = fetchDefinition(client, request);
        while (true) {
            OperationStatus operation = client.previewOperation(request.withOptions(request.reason(), true, null));
            // The submission requires this epoch, and so encloses the last definition.
            long epoch = client.sendRequest(AdminRoute.CLUSTER)
                    .document()
                    .path("epoch")
                    .asLong();
            Definition earlierDefinition = definition;
            definition = fetchDefinition(client, request);
            if (Objects.equals(definition, earlierDefinition)) {
                return new NamespacePreview(epoch, definition, operation);
            }
        }
    }

    private static @Nullable Definition fetchDefinition(AdminClient client, OperationRequest request) {
        AdminResponse<NamespaceList> list = client.sendRequest(AdminRoute.NAMESPACES);
        if (list.isStale()) {
            throw new CommandException(
                    ExitCode.NO_QUORUM, AdminException.NO_QUORUM, "the ledger has no majority; nothing has changed");
        }
        NamespaceStatus namespace = list.value()
                .findNamespace(Objects.requireNonNull(request.namespace()).strip());
        return namespace == null
                ? null
                : new Definition(
                        namespace.id(),
                        namespace.closed(),
                        namespace.retention(),
                        namespace.quotaBytes(),
                        namespace.operations().stream().map(OperationStatus::id).toList());
    }

    /** Whether the confirmation of {@code shown} also holds for this later preview. */
    boolean isCoveredBy(NamespacePreview shown) {
        OperationStatus.Effect effect = Objects.requireNonNullElse(operation.effect(), OperationStatus.Effect.NONE);
        OperationStatus.Effect shownEffect =
                Objects.requireNonNullElse(shown.operation.effect(), OperationStatus.Effect.NONE);
        return Objects.equals(definition, shown.definition)
                && isCountCovered(effect.blobCount(), shownEffect.blobCount())
                && isCountCovered(effect.byteCount(), shownEffect.byteCount());
    }

    private static boolean isCountCovered(@Nullable Long count, @Nullable Long shownCount) {
        return shownCount == null || (count != null && count <= shownCount * MAX_GROWTH_FACTOR);
    }
}
