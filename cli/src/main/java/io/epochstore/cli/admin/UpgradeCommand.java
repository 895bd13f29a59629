package io.epochstore.cli.admin;

import io.epochstore.admin.api.AdminJson;
import io.epochstore.admin.api.AdminRoute;
import io.epochstore.admin.api.ClusterStatus;
import io.epochstore.admin.api.CommittedVersion;
import io.epochstore.admin.api.NodeList;
import io.epochstore.admin.api.VersionRequest;
import io.epochstore.admin.client.AdminClient;
import io.epochstore.admin.client.AdminResponse;
import io.epochstore.cli.common.Connection;
import io.epochstore.cli.common.Output;
import io.epochstore.cli.common.Table;
import io.epochstore.core.map.NodeState;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** Shows the progress of a rolling upgrade, and ends it. */
@Command(name = "upgrade", description = "Show the processes' releases, or commit a cluster version.")
public final class UpgradeCommand {
    /** The result of {@code upgrade status}, which combines three responses. */
    private record UpgradeStatus(int clusterVersion, boolean stale, List<ProcessRelease> processes) {}

    private record ProcessRelease(
            String name,
            @Nullable String version,
            @Nullable Integer minVersion,
            @Nullable Integer maxVersion) {}

    @Mixin
    final Connection connection = new Connection();

    @Mixin
    final Output output = new Output();

    @Command(name = "status", description = "Show the committed version, and the release of each process.")
    void showStatus() {
        UpgradeStatus status = connection.callAdmin(UpgradeCommand::collectStatus);
        output.printResponse(
                new AdminResponse<>(status, AdminJson.createDocument(status)), UpgradeCommand::formatStatus);
    }

    @Command(
            name = "commit",
            description = "Enable a version's commands, settings and formats. Older releases then cannot run.")
    void commitVersion(@Parameters(paramLabel = "VERSION") int version) {
        AdminResponse<CommittedVersion> response = connection.callAdmin(client -> {
            VersionCheck.checkClusterVersion(client);
            return client.sendRequest(AdminRoute.COMMIT_VERSION, new VersionRequest(version));
        });
        output.printResponse(response, _ -> "committed version " + version);
    }

    private static UpgradeStatus collectStatus(AdminClient client) {
        ClusterStatus cluster = client.getStatus();
        AdminResponse<NodeList> nodes = client.sendRequest(AdminRoute.NODES);
        Stream<ProcessRelease> memberReleases = client.getLedgerStatus().members().stream()
                .map(member ->
                        new ProcessRelease(member.name(), member.version(), member.minVersion(), member.maxVersion()));
        Stream<ProcessRelease> nodeReleases = nodes.value().nodes().stream()
                .filter(node -> node.state() != NodeState.RETIRED)
                .map(node -> new ProcessRelease(node.name(), node.version(), node.minVersion(), node.maxVersion()));
        return new UpgradeStatus(
                VersionCheck.getClusterVersion(cluster),
                cluster.stale() || nodes.isStale(),
                Stream.concat(memberReleases, nodeReleases).toList());
    }

    private static String formatStatus(UpgradeStatus status) {
        Table table = new Table("NAME", "RELEASE", "MIN VERSION", "MAX VERSION");
        int commonVersion = Integer.MAX_VALUE;
        for (ProcessRelease process : status.processes()) {
            table.addRow(process.name(), process.version(), process.minVersion(), process.maxVersion());
            commonVersion = Math.min(commonVersion, Objects.requireNonNullElse(process.maxVersion(), 0));
        }
        int clusterVersion = status.clusterVersion();
        String text = "%s\n\nCommitted version: %d".formatted(table.formatRows(), clusterVersion);
        if (status.stale()) {
            return text + " (stale: the member cannot reach a majority of the ledger, or enough storage nodes)";
        }
        return commonVersion > clusterVersion
                ? text + "\nTo end the upgrade, after which no rollback is possible: epochstore upgrade commit "
                        + commonVersion
                : text;
    }
}
