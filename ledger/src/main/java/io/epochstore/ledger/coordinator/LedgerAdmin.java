package io.epochstore.ledger.coordinator;

import io.epochstore.admin.api.ClusterStatus;
import io.epochstore.admin.api.Diagnostics;
import io.epochstore.admin.api.NodeStatus;
import io.epochstore.admin.api.OperationStatus;
import io.epochstore.core.map.ClusterMap;
import io.epochstore.core.message.CredentialStatus;
import io.epochstore.core.settings.Settings;
import io.epochstore.core.version.ProcessVersion;
import io.epochstore.ledger.state.LedgerState;
import io.epochstore.ledger.state.OperationRequest;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/**
 * The typed form of the admin API. Methods are called on the member's event loop, and call back on it exactly once.
 *
 * <p>Changes and dry runs need the leader. Views work on any member and show what that member has applied.
 */
public interface LedgerAdmin {
    /** A request that is unsafe succeeds with a view whose state is {@code REFUSED}. A dry run's view has ID 0. */
    void submitOperation(OperationRequest request, boolean isDryRun, Consumer<AdminResult<OperationStatus>> callback);

    void cancelOperation(long operationId, String operator, Consumer<AdminResult<OperationStatus>> callback);

    /** Changes all of {@code values} or none, and returns the resulting settings. */
    void changeSettings(
            Map<String, String> values, String operator, String reason, Consumer<AdminResult<Settings>> callback);

    /**
     * Commits {@code version} if every process supports it, and returns the resulting map.
     *
     * @param memberVersions what each ledger member has just reported, by name
     */
    void commitVersion(
            int version,
            Map<String, ProcessVersion> memberVersions,
            String operator,
            Consumer<AdminResult<ClusterMap>> callback);

    /** Returns the last applied state, for the settings, the recent history and the location of a blob. */
    LedgerState getState();

    void describeCluster(Consumer<ClusterStatus> callback);

    void describeDiagnostics(Consumer<Diagnostics> callback);

    void listNodes(Consumer<List<NodeStatus>> callback);

    /** Returns what the running nodes report about their credentials, by name. Empty without TLS. */
    Map<String, CredentialStatus> collectCredentialStatuses();

    /** Lists the active and the recent operations, newest first. */
    void listOperations(Consumer<List<OperationStatus>> callback);

    void describeOperation(long operationId, Consumer<AdminResult<OperationStatus>> callback);

    /**
     * Selects up to {@code maxCount} nodes that can enter maintenance together now.
     *
     * @param candidateNames empty for all active nodes
     */
    void selectMaintenanceBatch(List<String> candidateNames, int maxCount, Consumer<List<String>> callback);
}
