package io.epochstore.ledger.raft.rpc;

import static java.util.stream.Collectors.toCollection;

import io.epochstore.core.codec.Tag;
import io.epochstore.core.message.Response;
import io.epochstore.core.runtime.Endpoint;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.function.Predicate;

/**
 * What a member's log amounts to up to {@code lastEntry}, committed or not.
 *
 * @param epoch the epoch after {@code lastEntry}
 * @param witnessSets those of every map from the last one that the member knows to be committed, oldest first. Members
 *     differ in that knowledge, but the ranges of two complete logs share the last map that really is committed.
 * @param witnesses the nodes of those sets, with the live ones first
 */
@Tag(5)
public record LogSummary(
        EntryId lastEntry,
        VoterSet voterSet,
        int clusterVersion,
        long epoch,
        List<WitnessSet> witnessSets,
        List<Witness> witnesses)
        implements MemberReply {
    /** A data directory, and its newest address in the log. */
    public record Witness(UUID storeId, Endpoint endpoint) {}

    /** Whether a node of {@code set} answers from a new directory. An answer names no address. So an unknown store ID may be that of any witness whose own is missing, also outside {@code set}. */
    public boolean hasEmptyNode(WitnessSet set, Collection<Response.Mark> marks) {
        Set<UUID> unknownStoreIds = marks.stream().map(Response.Mark::storeId).collect(toCollection(HashSet::new));
        int missingOutsiderCount = 0;
        for (Witness witness : witnesses) {
            if (!unknownStoreIds.remove(witness.storeId()) && !set.storeIds().contains(witness.storeId())) {
                missingOutsiderCount++;
            }
        }
        return unknownStoreIds.size() > missingOutsiderCount;
    }

    /** Returns the names of the witnesses whose store IDs satisfy {@code filter}, sorted. */
    public List<String> listWitnessNames(Predicate<UUID> filter) {
        return witnesses.stream()
                .filter(witness -> filter.test(witness.storeId()))
                .map(witness -> witness.endpoint().name())
                .distinct()
                .sorted()
                .toList();
    }
}
