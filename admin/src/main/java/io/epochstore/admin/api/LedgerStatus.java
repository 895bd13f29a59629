package io.epochstore.admin.api;

import com.fasterxml.jackson.annotation.JsonProperty;
import java.util.List;
import java.util.Locale;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * The ledger's members, as the answering member sees them.
 *
 * @param version rises with each configuration and each election
 * @param changing whether a joint change is in progress, during which {@code members} has the old and the new voters
 */
public record LedgerStatus(@Nullable String leader, long term, long version, boolean changing, List<Member> members) {
    /**
     * One voter.
     *
     * @param version its last known release; null, as are {@code minVersion} and {@code maxVersion}, if none is known
     * @param appliedIndex null if it is unreachable
     * @param bootId of its machine; null if unknown
     */
    public record Member(
            String name,
            String address,
            String adminUrl,
            String raftId,
            @JsonProperty("role") String roleName,
            @Nullable String version,
            @Nullable Integer minVersion,
            @Nullable Integer maxVersion,
            @Nullable Long appliedIndex,
            @Nullable UUID bootId) {
        public @Nullable Role role() {
            return EnumNames.findConstant(Role.class, roleName);
        }
    }

    public enum Role {
        LEADER,
        FOLLOWER,
        /** It has stopped applying the log. */
        STALLED,
        /** It has not caught up since its start. */
        STARTING,
        UNREACHABLE;

        public String getKey() {
            return name().toLowerCase(Locale.ROOT);
        }
    }
}
