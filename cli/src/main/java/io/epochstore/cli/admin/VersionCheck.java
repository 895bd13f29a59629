package io.epochstore.cli.admin;

import io.epochstore.admin.client.AdminClient;
import io.epochstore.cli.common.CommandException;
import io.epochstore.cli.common.ExitCode;
import io.epochstore.core.message.ErrorCode;
import io.epochstore.core.version.ProcessVersion;
import java.util.List;
import tools.jackson.databind.JsonNode;

/** Ends a command that cannot succeed because of a version, with a {@link CommandException} that names both versions. */
final class VersionCheck {
    private static final String CODE = ErrorCode.INCOMPATIBLE_VERSION.name();

    private VersionCheck() {}

    /** Returns the committed version in a response of {@code /v1/cluster}. A ledger of version 1 reports none. */
    static int getClusterVersion(JsonNode cluster) {
        return cluster.path("cluster_version").asInt(1);
    }

    /** Returns the committed version, or throws if this release does not support it. */
    static int checkClusterVersion(AdminClient client) {
        JsonNode cluster = client.getDocument("/v1/cluster");
        int version = getClusterVersion(cluster);
        // A member that has not caught up may report an older version.
        if (!ProcessVersion.CURRENT.supportsVersion(version)
                && !cluster.path("stale").asBoolean(false)) {
            String mismatch = cluster.has("cluster_version")
                    ? ProcessVersion.CURRENT.describeMismatch("this command", version)
                    : "the ledger runs %s, but this command runs %s"
                            .formatted(ProcessVersion.FIRST, ProcessVersion.CURRENT);
            throw new CommandException(ExitCode.ERROR, CODE, mismatch + "; CHANGELOG.md has the upgrade steps");
        }
        return version;
    }

    /** Throws if the ledger has found that one of the nodes runs a release with no common version. */
    static void checkNodes(AdminClient client, List<String> nodeNames) {
        for (JsonNode check : client.getDocument("/v1/cluster").path("checks")) {
            if (check.path("code").asString("").equals(CODE)
                    && check.path("nodes").valueStream().map(JsonNode::asString).anyMatch(nodeNames::contains)) {
                throw new CommandException(
                        ExitCode.ERROR,
                        CODE,
                        check.path("message").asString() + ". "
                                + check.path("advice").asString());
            }
        }
    }
}
