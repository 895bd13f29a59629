package io.epochstore.ledger.raft;

import io.epochstore.core.settings.Settings;
import io.epochstore.ledger.raft.rpc.EntryId;
import io.epochstore.ledger.raft.rpc.MemberAddress;
import io.epochstore.ledger.raft.rpc.MemberStatus;
import io.epochstore.ledger.raft.rpc.MembershipException;
import io.epochstore.ledger.raft.rpc.Voter;
import io.epochstore.ledger.raft.storage.MemberIdentity;
import io.epochstore.ledger.state.Command;
import io.epochstore.net.NettyEventLoop;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.jspecify.annotations.Nullable;

/**
 * One seed of member changes under crashes, partitions and delays, on Ratis, which the simulator omits. The seed draws the faults, but
 * threads and timers are real, so a failure may need several runs to repeat.
 */
@SuppressWarnings("FutureReturnValueIgnored") // The history covers a barrier whether or not it commits.
final class MemberChangeCampaign {
    record Result(List<String> violations, List<String> events, int voterChangeCount) {}

    private static final int ROUND_COUNT = 4;
    private static final int MAX_VOTER_COUNT = 5;
    private static final Duration STEP_TIMEOUT = Duration.ofSeconds(3);
    private static final Duration RECOVERY_TIMEOUT = Duration.ofMinutes(2);
    private static final Duration POLL_INTERVAL = Duration.ofMillis(25);

    private final Path directory;
    private final Random random;
    private final UUID clusterId = UUID.randomUUID();
    private final List<Voter> founders = IntStream.range(0, 3)
            .mapToObj(number -> Voter.createFounder(createAddress(number)))
            .toList();
    private final CampaignHistory history = new CampaignHistory(founders);
    private final NettyEventLoop loop = new NettyEventLoop("campaign", e -> history.addViolation(e.toString()));
    private final Map<String, MemberIdentity> identitiesByName = new HashMap<>();
    private final Map<String, CampaignMember> membersByName = new ConcurrentSkipListMap<>();
    private final CampaignNetwork network;
    private final List<String> events = new ArrayList<>();

    /** Gets the sender's name of each append that has a configuration. */
    private final AtomicReference<Consumer<String>> configurationListener = new AtomicReference<>(_ -> {});

    MemberChangeCampaign(long seed, Path directory) {
        this.directory = directory;
        random = new Random(new Random(seed).nextLong());
        network = new CampaignNetwork(loop, seed, membersByName, this::recordAppend);
    }

    Result runCampaign() throws Exception {
        try (loop) {
            try {
                for (Voter voter : founders) {
                    startMember(new MemberIdentity(clusterId, voter, founders, 1, Settings.DEFAULTS));
                }
                waitUntil(RECOVERY_TIMEOUT, () -> findLeader() != null);
                for (int round = 0; round < ROUND_COUNT; round++) {
                    runRound();
                }
                checkRecovery();
            } catch (IOException e) {
                history.addViolation("a member does not start or close: " + e);
            } finally {
                membersByName.values().forEach(CampaignMember::disconnect);
                for (CampaignMember member : membersByName.values()) {
                    member.close(false);
                }
            }
        }
        return new Result(history.listViolations(), events, history.countVoterChanges());
    }

    /** Injects a fault, changes the members meanwhile, and then ends the fault. */
    private void runRound() throws Exception {
        CampaignMember formerLeader = awaitLeader();
        if (formerLeader != null) {
            injectFault(formerLeader);
        }
        for (int changeCount = 1 + random.nextInt(2); changeCount > 0; changeCount--) {
            CampaignMember leader = awaitLeader();
            if (leader != null) {
                changeMembers(leader);
            }
        }
        configurationListener.set(_ -> {});
        network.healLinks();
        restartMembers("");
        Thread.sleep(random.nextInt(600));
        if (formerLeader != null && random.nextBoolean()) {
            favorCandidate(formerLeader.getName());
        }
    }

    private void injectFault(CampaignMember leader) throws InterruptedException {
        switch (random.nextInt(5)) {
            case 0, 1 -> {
                events.add("isolate the leader %s with uncommitted entries".formatted(leader.getName()));
                network.isolateMember(leader.getName());
                IntStream.rangeClosed(0, random.nextInt(3)).forEach(_ -> proposeBarrier(leader));
                Thread.sleep(random.nextInt(100));
                if (random.nextBoolean()) {
                    crashMember(leader);
                }
                waitUntil(STEP_TIMEOUT, () -> !leader.equals(findLeader()));
            }
            case 2 -> crashMember(pickElement(List.copyOf(membersByName.values())));
            case 3 -> {
                events.add("delay links");
                for (String senderName : membersByName.keySet()) {
                    for (String targetName : membersByName.keySet()) {
                        int maxMillis = random.nextInt(3) == 0 ? 800 : 40;
                        network.delayLink(senderName, targetName, Duration.ofMillis(random.nextInt(maxMillis)));
                    }
                }
                IntStream.range(0, 3).forEach(_ -> proposeBarrier(leader));
            }
            default -> {}
        }
    }

    private void changeMembers(CampaignMember leader) throws IOException, InterruptedException {
        MemberStatus status = leader.getStatus();
        List<Voter> voters = status.voterSet().voters();
        boolean isAddition =
                voters.size() == founders.size() || (voters.size() < MAX_VOTER_COUNT && random.nextBoolean());
        List<MemberAddress> additions = isAddition ? List.of(createAddress(identitiesByName.size())) : List.of();
        List<String> removedNames = isAddition && random.nextBoolean()
                ? List.of()
                : List.of(
                        random.nextInt(3) == 0
                                ? leader.getName()
                                : pickElement(voters).name());
        for (MemberAddress address : additions) {
            startMember(MemberIdentity.createJoining(clusterId, address));
        }
        events.add("%s adds %s and removes %s".formatted(leader.getName(), additions, removedNames));
        if (random.nextInt(3) == 0) {
            interruptChange(leader);
        }
        Thread change = Thread.startVirtualThread(() -> {
            try {
                leader.changer.changeMembers(additions, removedNames, status, _ -> {});
            } catch (MembershipException | IllegalStateException _) {
                // A fault may refuse or interrupt any change.
            }
        });
        waitUntil(STEP_TIMEOUT, () -> !change.isAlive() || !leader.isRunning());
        proposeBarrier(leader);
    }

    /** Crashes or isolates {@code leader} once it has sent a drawn number of appends with configurations. */
    private void interruptChange(CampaignMember leader) {
        int[] remainingCount = {random.nextInt(10)};
        boolean isCrash = random.nextBoolean();
        events.add("interrupt it after %d appends, isCrash=%b".formatted(remainingCount[0], isCrash));
        configurationListener.set(senderName -> {
            if (senderName.equals(leader.getName()) && remainingCount[0]-- == 0) {
                if (isCrash) {
                    leader.disconnect();
                } else {
                    network.isolateMember(senderName);
                }
            }
        });
    }

    /** Cuts the links among the other members until {@code name} leads, or for a bounded time. */
    private void favorCandidate(String name) throws InterruptedException {
        events.add("cut all links but those of " + name);
        List<String> otherNames = membersByName.keySet().stream()
                .filter(otherName -> !otherName.equals(name))
                .toList();
        otherNames.forEach(senderName -> otherNames.forEach(targetName -> network.cutLink(senderName, targetName)));
        waitUntil(STEP_TIMEOUT, () -> membersByName.get(name).replica.isLeader());
        network.healLinks();
    }

    /** With any one member down, the others must commit. With all running, the voters must converge on the history. */
    private void checkRecovery() throws IOException, InterruptedException {
        CampaignMember leader = awaitLeader();
        if (leader != null && random.nextBoolean()) {
            changeMembers(leader);
        }
        configurationListener.set(_ -> {});
        CampaignMember stoppedMember = pickElement(List.copyOf(membersByName.values()));
        crashMember(stoppedMember);
        network.healLinks();
        restartMembers(stoppedMember.getName());
        if (!waitUntil(RECOVERY_TIMEOUT, this::commitBarrier)) {
            history.addViolation("nothing commits without %s: %s".formatted(stoppedMember.getName(), listStatuses()));
            return;
        }
        restartMembers("");
        if (!waitUntil(RECOVERY_TIMEOUT, () -> commitBarrier() && checkConvergence())) {
            history.addViolation("the voters do not converge: " + listStatuses());
        }
    }

    private boolean commitBarrier() {
        CampaignMember leader = findLeader();
        return leader != null && proposeBarrier(leader).join();
    }

    /** Returns false while the change of the voters is incomplete, or one of them lags. */
    private boolean checkConvergence() throws InterruptedException {
        CampaignMember leader = findLeader();
        if (leader == null) {
            return false;
        }
        MemberStatus leaderStatus = leader.getStatus();
        EntryId lastEntry = leaderStatus.lastEntry();
        List<CampaignMember> voters = leaderStatus.voterSet().voters().stream()
                .map(voter -> membersByName.get(voter.name()))
                .toList();
        if (!leaderStatus.voterSet().oldVoters().isEmpty()
                || !waitUntil(
                        STEP_TIMEOUT,
                        () -> voters.stream()
                                .allMatch(voter ->
                                        voter.replica.getApplied().entry().equals(lastEntry)))) {
            return false;
        }
        for (CampaignMember voter : voters) {
            MemberStatus status = voter.getStatus();
            // A configuration above lastEntry is that of a later append.
            if (status.voterSet().getEntryIndex() > lastEntry.index()) {
                return false;
            }
            history.checkVoters(voter.getName(), lastEntry.index(), status.voterSet());
        }
        return true;
    }

    private CompletableFuture<Boolean> proposeBarrier(CampaignMember leader) {
        if (!leader.isRunning()) {
            return CompletableFuture.completedFuture(false);
        }
        return leader.replica
                .proposeCommand(new Command.Barrier(), null, () -> null)
                .handle((_, failure) -> failure == null);
    }

    private void recordAppend(String senderName, AppendEntriesRequestProto request) {
        history.recordAppend(senderName, request);
        if (request.getEntriesList().stream().anyMatch(LogEntryProto::hasConfigurationEntry)) {
            configurationListener.get().accept(senderName);
        }
    }

    private void crashMember(CampaignMember member) {
        events.add("crash " + member.getName());
        member.disconnect();
    }

    private void restartMembers(String excludedName) throws IOException, InterruptedException {
        for (CampaignMember member : List.copyOf(membersByName.values())) {
            if (!member.isRunning() && !member.isRemoved() && !member.getName().equals(excludedName)) {
                boolean takesSnapshot = random.nextBoolean();
                events.add("restart %s, takesSnapshot=%b".formatted(member.getName(), takesSnapshot));
                member.close(takesSnapshot);
                startMember(identitiesByName.get(member.getName()));
            }
        }
    }

    private void startMember(MemberIdentity identity) throws IOException {
        String name = identity.voter().name();
        identitiesByName.put(name, identity);
        membersByName.put(name, new CampaignMember(identity, directory.resolve(name), loop, network, history));
    }

    private @Nullable CampaignMember awaitLeader() throws InterruptedException {
        waitUntil(STEP_TIMEOUT, () -> findLeader() != null);
        return findLeader();
    }

    private @Nullable CampaignMember findLeader() {
        return membersByName.values().stream()
                .filter(member -> member.isRunning() && member.replica.isLeader())
                .max(Comparator.comparingLong(member -> member.replica.getTerm()))
                .orElse(null);
    }

    private List<MemberStatus> listStatuses() {
        return membersByName.values().stream()
                .filter(CampaignMember::isRunning)
                .map(CampaignMember::getStatus)
                .toList();
    }

    private <T> T pickElement(List<T> elements) {
        return elements.get(random.nextInt(elements.size()));
    }

    private static MemberAddress createAddress(int number) {
        return new MemberAddress("m" + number, "127.0.0.1", 3 * number + 1, 3 * number + 2, 3 * number + 3);
    }

    /** Returns false after {@code timeout}. */
    private static boolean waitUntil(Duration timeout, Condition condition) throws InterruptedException {
        long deadlineNanos = System.nanoTime() + timeout.toNanos();
        while (!condition.isMet()) {
            if (System.nanoTime() - deadlineNanos >= 0) {
                return false;
            }
            Thread.sleep(POLL_INTERVAL);
        }
        return true;
    }

    private interface Condition {
        boolean isMet() throws InterruptedException;
    }
}
