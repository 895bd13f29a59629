package io.epochstore.node.membership;

import io.epochstore.core.map.ClusterMap;
import io.epochstore.core.map.NodeInfo;
import io.epochstore.core.map.NodeState;
import io.epochstore.core.message.Request.GetMap;
import io.epochstore.core.message.Response;
import io.epochstore.core.message.Response.MapUpdate;
import io.epochstore.core.rpc.SentRequest;
import io.epochstore.core.runtime.Endpoint;
import io.epochstore.core.runtime.Lane;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the node's map current.  A long poll on a random ledger member delivers each epoch, so the members share the
 * cost of sending it. If the node hears of an epoch that the poll has not delivered, it also asks other members.
 *
 * <p>It asks peers only while its own connections reach no majority of the ledger. A map is not signed, so {@link KnownMaps} limits
 * the effects of theirs.
 */
public final class MapWatcher {
    private static final int POLL_WAIT_MILLIS = 5000;
    private static final long FETCH_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(2);
    private static final long POLL_TIMEOUT_NANOS =
            TimeUnit.MILLISECONDS.toNanos(POLL_WAIT_MILLIS) + FETCH_TIMEOUT_NANOS;
    private static final long RETRY_NANOS = TimeUnit.MILLISECONDS.toNanos(200);
    private static final long MIN_POLL_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(5);
    private static final long POLL_DELAY_NANOS_PER_NODE = TimeUnit.MICROSECONDS.toNanos(100);
    private static final long FETCH_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(250);
    private static final int MAX_FETCH_ATTEMPTS = 8;

    /** One peer may be cut off from the ledger too. */
    private static final int PEERS_PER_ATTEMPT = 2;

    private final NodeContext context;
    private final LedgerDirectory directory;

    private BooleanSupplier ledgerSilenceTest = () -> false;
    private @Nullable Endpoint pollTarget;

    /** The unanswered polls and fetches. */
    private final List<SentRequest> pendingRequests = new ArrayList<>();

    /** Only the newest poll starts another one. */
    private long pollGeneration;

    private long expectedEpoch;

    /** The source of the highest epoch that was announced since the last fetch, and that epoch. */
    private @Nullable Endpoint expectedEpochSource;

    private long sourceEpoch;
    private boolean isFetching;

    public MapWatcher(NodeContext context, LedgerDirectory directory) {
        this.context = context;
        this.directory = directory;
    }

    public void start(BooleanSupplier newLedgerSilenceTest) {
        ledgerSilenceTest = newLedgerSilenceTest;
        context.view().setLagHandler(epoch -> observeEpoch(epoch, null));
        sendPoll(pickRandom(directory.listMembersAndSeeds()));
    }

    /** Notes that a ledger member has named {@code epoch} in an authentic answer. */
    void observeMemberEpoch(long epoch, Endpoint member) {
        context.view().recordAttestedEpoch(epoch);
        observeEpoch(epoch, member);
    }

    /** Notes that a peer, or the node's own gateway, claims that {@code source} has {@code epoch}. */
    public void observeAnnouncement(long epoch, Endpoint source) {
        if (epoch > context.view().getRoutingEpoch()) {
            observeEpoch(epoch, source);
        }
    }

    /** Notes that {@code epoch} exists, and that {@code source}, if known, has it. */
    private void observeEpoch(long epoch, @Nullable Endpoint source) {
        if (epoch <= context.view().getMapEpoch()) {
            return;
        }
        expectedEpoch = Math.max(expectedEpoch, epoch);
        // A gateway without a map announces epoch 1 at this node far more often than a peer announces its map.
        if (source != null && epoch >= sourceEpoch && source.findAddressError() == null) {
            expectedEpochSource = source;
            sourceEpoch = epoch;
        }
        if (!isFetching) {
            isFetching = true;
            context.loop().schedule(estimatePollDelayNanos(), () -> fetchMap(0));
        }
    }

    /** Returns the time in which the poll should deliver an epoch. An earlier fetch would have it sent twice. */
    private long estimatePollDelayNanos() {
        ClusterMap map = context.view().findMap();
        return map == null
                ? FETCH_INTERVAL_NANOS
                : Math.max(
                        MIN_POLL_DELAY_NANOS,
                        POLL_DELAY_NANOS_PER_NODE * map.nodes().size());
    }

    /** Moves the poll away from a member that is silent or lacks an epoch that this node has. */
    void avoidMember(Endpoint member) {
        if (member.equals(pollTarget)) {
            sendPoll(pickRandom(directory.listMembers()));
        }
    }

    private void sendPoll(Endpoint target) {
        long generation = ++pollGeneration;
        pollTarget = target;
        long afterEpoch = context.view().getLedgerMapEpoch();
        sendRequest(target, new GetMap(afterEpoch, POLL_WAIT_MILLIS), POLL_TIMEOUT_NANOS, response -> {
            if (response instanceof MapUpdate update) {
                context.view().adoptLedgerUpdate(update);
            }
            context.loop().schedule(context.view().getLedgerMapEpoch() > afterEpoch ? 0 : RETRY_NANOS, () -> {
                if (generation == pollGeneration) {
                    sendPoll(chooseNextTarget(target, afterEpoch, response));
                }
            });
        });
    }

    /** Stays with a member while it delivers epochs. The random choice between them keeps the members' loads even. */
    private Endpoint chooseNextTarget(Endpoint target, long afterEpoch, Response response) {
        if (response instanceof MapUpdate update) {
            return update.epoch() > afterEpoch ? target : pickRandom(directory.listMembers());
        }
        return pickRandom(directory.listMembersAndSeeds());
    }

    private void fetchMap(int attempt) {
        // A client may name an epoch that does not exist, so the attempts are limited.
        if (context.view().getMapEpoch() >= expectedEpoch || attempt == MAX_FETCH_ATTEMPTS) {
            isFetching = false;
            expectedEpoch = 0;
            return;
        }
        context.loop()
                .schedule(
                        context.view().findMap() == null ? FETCH_TIMEOUT_NANOS : FETCH_INTERVAL_NANOS,
                        () -> fetchMap(attempt + 1));
        // Each answer is the whole update, so on a slow link a further one would delay the one that is arriving.
        long nowNanos = context.loop().readNanos();
        if (pendingRequests.stream().anyMatch(pending -> pending.isInTransfer(nowNanos))) {
            return;
        }
        LocalView view = context.view();
        for (Endpoint source : selectSources()) {
            boolean isMember = directory.listMembersAndSeeds().contains(source);
            var request = new GetMap(isMember ? view.getLedgerMapEpoch() : view.getMapEpoch(), 0);
            sendRequest(source, request, FETCH_TIMEOUT_NANOS, response -> {
                if (response instanceof MapUpdate update) {
                    if (isMember) {
                        view.adoptLedgerUpdate(update);
                    } else {
                        view.adoptPeerUpdate(update);
                    }
                }
            });
        }
    }

    private void sendRequest(Endpoint target, GetMap request, long timeoutNanos, Consumer<Response> handler) {
        var sent = new SentRequest(
                context.transport(), target, Lane.CONTROL, context.loop().readNanos());
        pendingRequests.add(sent);
        context.transport().sendRequest(target, Lane.CONTROL, request, timeoutNanos, response -> {
            pendingRequests.remove(sent);
            handler.accept(response);
        });
    }

    private List<Endpoint> selectSources() {
        Endpoint source = expectedEpochSource;
        expectedEpochSource = null;
        sourceEpoch = 0;
        boolean mayAskPeers = ledgerSilenceTest.getAsBoolean();
        List<Endpoint> sources = new ArrayList<>();
        sources.add(
                source != null
                                && (mayAskPeers
                                        || directory.listMembersAndSeeds().contains(source))
                        ? source
                        : pickRandom(directory.listMembers()));
        ClusterMap map = context.view().findMap();
        if (mayAskPeers && map != null) {
            List<NodeInfo> peers = new ArrayList<>(map.nodes());
            peers.removeIf(node -> node.id() == context.view().getNodeId() || node.state() == NodeState.RETIRED);
            Collections.shuffle(peers, context.loop().getRandom());
            peers.stream().limit(PEERS_PER_ATTEMPT).forEach(peer -> sources.add(peer.endpoint()));
        }
        return sources;
    }

    private <T> T pickRandom(List<T> candidates) {
        return candidates.get(context.loop().getRandom().nextInt(candidates.size()));
    }
}
