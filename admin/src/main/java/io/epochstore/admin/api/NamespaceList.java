package io.epochstore.admin.api;

import com.fasterxml.jackson.annotation.JsonProperty;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/**
 * All namespaces, and their usage by the nodes' latest reports.
 *
 * @param unknownNamespaces those whose blobs nodes store, although the map lacks them since a recovery
 */
public record NamespaceList(
        List<NamespaceStatus> namespaces,
        @JsonProperty("usage") String usageName,
        List<Unknown> unknownNamespaces,
        int purgedDigestCount,
        boolean deletionPaused) {

    /** How far the counts can be trusted. */
    public enum Usage {
        /** Every partition has been reported by its three members, and by no other node. */
        COMPLETE,
        /** Some partitions have more or fewer reported copies, so the counts rest on fewer nodes, and may be scaled. */
        ESTIMATED,
        /** No node that holds some partition has reported it. The counts are null. */
        UNKNOWN;

        public String getKey() {
            return name().toLowerCase(Locale.ROOT);
        }
    }

    /** {@code namespace create --id} reopens it. */
    public record Unknown(
            long id, @Nullable Long blobCount, @Nullable Long byteCount) {}

    public @Nullable Usage usage() {
        return EnumNames.findConstant(Usage.class, usageName);
    }

    public @Nullable NamespaceStatus findNamespace(String name) {
        return namespaces.stream()
                .filter(namespace -> namespace.name().equals(name))
                .findFirst()
                .orElse(null);
    }
}
