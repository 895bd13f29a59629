package io.epochstore.ledger.raft;

import io.epochstore.ledger.raft.rpc.EntryId;
import io.epochstore.ledger.raft.rpc.Voter;
import io.epochstore.ledger.raft.rpc.VoterSet;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.RaftPeerProto;

/** What the members of a {@link MemberChangeCampaign} have sent and applied, and the rules of a single history. Thread-safe. */
final class CampaignHistory {
    private record Configuration(Set<String> voterIds, Set<String> oldVoterIds) {}

    private final Configuration founders;
    private final Map<Long, String> leadersByTerm = new HashMap<>();
    private final Map<EntryId, Configuration> sentConfigurations = new HashMap<>();
    private final NavigableMap<Long, EntryId> appliedEntries = new TreeMap<>();
    private final Set<String> removedIds = new HashSet<>();
    private final List<String> violations = new ArrayList<>();

    CampaignHistory(List<Voter> founders) {
        this.founders = new Configuration(collectIds(founders), Set.of());
    }

    synchronized void addViolation(String description) {
        violations.add(description);
    }

    synchronized void recordAppend(String senderName, AppendEntriesRequestProto request) {
        String leaderName = leadersByTerm.putIfAbsent(request.getLeaderTerm(), senderName);
        if (leaderName != null && !leaderName.equals(senderName)) {
            addViolation("%s and %s lead term=%d".formatted(leaderName, senderName, request.getLeaderTerm()));
        }
        for (LogEntryProto entry : request.getEntriesList()) {
            if (entry.hasConfigurationEntry()) {
                sentConfigurations.put(
                        new EntryId(entry.getTerm(), entry.getIndex()),
                        new Configuration(
                                collectPeerIds(entry.getConfigurationEntry().getPeersList()),
                                collectPeerIds(entry.getConfigurationEntry().getOldPeersList())));
            }
        }
    }

    synchronized void recordApplied(String memberName, EntryId entry) {
        EntryId earlierEntry = appliedEntries.putIfAbsent(entry.index(), entry);
        if (earlierEntry != null && !earlierEntry.equals(entry)) {
            addViolation("%s has applied %s, and another member %s".formatted(memberName, entry, earlierEntry));
        }
    }

    /** A member may exit only once a configuration without it is committed. */
    synchronized void recordRemoval(Voter voter) {
        removedIds.add(voter.raftId());
    }

    /** Checks the voters of a member whose log ends with the applied entry at {@code lastIndex}. */
    synchronized void checkVoters(String memberName, long lastIndex, VoterSet voterSet) {
        Configuration expected = listConfigurations(lastIndex).getLast();
        var actual = new Configuration(collectIds(voterSet.voters()), collectIds(voterSet.oldVoters()));
        if (!actual.equals(expected)) {
            addViolation("%s has %s, and its log %s".formatted(memberName, actual, expected));
        }
    }

    /** Counts the committed configurations whose voters differ from the previous one's. */
    synchronized int countVoterChanges() {
        List<Configuration> configurations = listConfigurations(Long.MAX_VALUE);
        int changeCount = 0;
        for (int index = 1; index < configurations.size(); index++) {
            changeCount += configurations.get(index).voterIds.equals(configurations.get(index - 1).voterIds) ? 0 : 1;
        }
        return changeCount;
    }

    synchronized List<String> listViolations() {
        List<String> result = new ArrayList<>();
        Configuration previous = founders;
        for (Configuration next : listConfigurations(Long.MAX_VALUE)) {
            // A joint configuration starts from the previous voters, and any other repeats them.
            if (!previous.voterIds.equals(next.oldVoterIds.isEmpty() ? next.voterIds : next.oldVoterIds)) {
                result.add("the committed %s follows %s".formatted(next, previous));
            }
            previous = next;
        }
        Set<String> voterIds = previous.voterIds;
        removedIds.stream().filter(voterIds::contains).forEach(id -> result.add(id + " has exited, but is a voter"));
        result.addAll(violations);
        return result;
    }

    private List<Configuration> listConfigurations(long lastIndex) {
        List<Configuration> configurations = new ArrayList<>(List.of(founders));
        appliedEntries.headMap(lastIndex, true).values().stream()
                .filter(sentConfigurations::containsKey)
                .forEach(entry -> configurations.add(sentConfigurations.get(entry)));
        return configurations;
    }

    private static Set<String> collectIds(List<Voter> voters) {
        return voters.stream().map(Voter::raftId).collect(Collectors.toSet());
    }

    private static Set<String> collectPeerIds(List<RaftPeerProto> peers) {
        return peers.stream().map(peer -> peer.getId().toStringUtf8()).collect(Collectors.toSet());
    }
}
