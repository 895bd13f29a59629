package io.epochstore.ledger.status;

import io.epochstore.admin.api.HealthCheck;
import io.epochstore.admin.api.HealthCheck.Severity;
import io.epochstore.core.map.ClusterMap;
import io.epochstore.core.map.NodeInfo;
import io.epochstore.core.map.NodeState;
import io.epochstore.ledger.status.Advisor.Advice;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.function.Predicate;

/** Collects the failing checks of one report. */
final class CheckList {
    private final ClusterMap map;
    private final List<HealthCheck> checks = new ArrayList<>();

    CheckList(ClusterMap map) {
        this.map = map;
    }

    void addCheck(HealthCheck check) {
        checks.add(check);
    }

    void addCheck(String code, Severity severity, String message, String advice) {
        addCheck(new HealthCheck(code, severity, message, advice, List.of()));
    }

    /** Adds a check if a node that is not retired meets {@code filter}. {@code condition} follows "N node(s)". */
    void checkNodes(String code, Severity severity, String condition, String advice, Predicate<NodeInfo> filter) {
        checkNodes(code, severity, condition, _ -> new Advice(advice), filter);
    }

    /** As above, with advice that depends on the IDs of those nodes. */
    void checkNodes(
            String code,
            Severity severity,
            String condition,
            Function<List<Integer>, Advice> advisor,
            Predicate<NodeInfo> filter) {
        List<Integer> nodeIds = map.nodes().stream()
                .filter(node -> node.state() != NodeState.RETIRED && filter.test(node))
                .map(NodeInfo::id)
                .toList();
        if (!nodeIds.isEmpty()) {
            Advice advice = advisor.apply(nodeIds);
            String message = "%d node(s) %s".formatted(nodeIds.size(), condition);
            addCheck(new HealthCheck(
                    code, severity.name(), message, advice.text(), map.listNames(nodeIds), advice.request()));
        }
    }

    /** Returns the most severe first. */
    List<HealthCheck> listChecks() {
        return checks.stream().sorted(HealthCheck.MOST_SEVERE_FIRST).toList();
    }
}
