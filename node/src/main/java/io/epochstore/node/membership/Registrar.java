package io.epochstore.node.membership;

import io.epochstore.core.message.ErrorCode;
import io.epochstore.core.message.LedgerRequest.Register;
import io.epochstore.core.message.Response.Failure;
import io.epochstore.core.message.Response.Registered;
import io.epochstore.core.runtime.Endpoint;
import io.epochstore.core.runtime.Lane;
import io.epochstore.node.NodeConfig;
import io.epochstore.node.NodeContext;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** P1: registers the node after each start, and again whenever the map names another incarnation of it. */
public final class Registrar {
    private static final Logger LOG = LoggerFactory.getLogger(Registrar.class);
    private static final long TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(3);
    private static final long RETRY_NANOS = TimeUnit.MILLISECONDS.toNanos(200);
    private static final long PROBE_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);
    private static final long REREGISTER_DELAY_NANOS = TimeUnit.SECONDS.toNanos(1);

    private final NodeContext context;
    private final NodeConfig config;
    private final LedgerDirectory directory;
    private final MajorityCheck majorityCheck;
    private final Consumer<String> fatalErrorHandler;

    /** The start ID that awaits a reply, or null. */
    private @Nullable UUID startId;

    private String lastProblem = "";

    public Registrar(
            NodeContext context,
            NodeConfig config,
            LedgerDirectory directory,
            MajorityCheck majorityCheck,
            Consumer<String> fatalErrorHandler) {
        this.context = context;
        this.config = config;
        this.directory = directory;
        this.majorityCheck = majorityCheck;
        this.fatalErrorHandler = fatalErrorHandler;
    }

    public void start() {
        context.view().addListener(map -> {
            if (context.view().isRegistrationSuperseded()) {
                LOG.warn("epoch={} does not name this process's incarnation; registering again", map.epoch());
                context.view().clearRegistration();
                context.loop().schedule(REREGISTER_DELAY_NANOS, this::beginRegistration);
            }
        });
        // Until it is registered, the node sends no heartbeats, which otherwise reveal new members and epochs.
        context.loop().scheduleRepeating(PROBE_INTERVAL_NANOS, () -> {
            if (!context.view().isRegistered()) {
                majorityCheck.refresh();
            }
        });
        beginRegistration();
    }

    private void beginRegistration() {
        RandomGenerator random = context.loop().getRandom();
        startId = new UUID(random.nextLong(), random.nextLong());
        sendRound(startId);
    }

    /** Asks every member, since only the leader accepts and a starting node does not know which one that is. */
    private void sendRound(UUID roundStartId) {
        if (!roundStartId.equals(startId)) {
            return;
        }
        long storedEpoch =
                Math.max(context.view().getMapEpoch(), context.store().getLastIncarnation());
        var request = new Register(
                config.clusterId(), config.profile(), context.store().getStoreId(), roundStartId, storedEpoch);
        List<Endpoint> members = directory.listMembersAndSeeds();
        List<Failure> failures = new ArrayList<>();
        for (Endpoint member : members) {
            context.transport().sendRequest(member, Lane.INTERACTIVE, request, TIMEOUT_NANOS, response -> {
                if (!roundStartId.equals(startId)) {
                    return;
                }
                if (response instanceof Registered registered
                        && registered.startId().equals(roundStartId)) {
                    completeRegistration(registered);
                    return;
                }
                failures.add(
                        response instanceof Failure failure
                                ? failure
                                : new Failure(ErrorCode.INVALID_REQUEST, "unexpected " + response));
                if (failures.size() == members.size()) {
                    handleFailedRound(roundStartId, failures);
                }
            });
        }
    }

    private void completeRegistration(Registered registered) {
        LOG.info("registered as nodeId={} with incarnation={}", registered.nodeId(), registered.incarnation());
        startId = null;
        context.view().setRegistration(registered.nodeId(), registered.incarnation());
    }

    private void handleFailedRound(UUID roundStartId, List<Failure> failures) {
        boolean isRejectedByAll = failures.stream()
                .allMatch(failure ->
                        failure.code() == ErrorCode.WRONG_TARGET || failure.code() == ErrorCode.UNAUTHORIZED);
        for (Failure failure : failures) {
            if (isRejectedByAll || failure.code() == ErrorCode.REGISTRATION_REFUSED) {
                startId = null;
                fatalErrorHandler.accept("the ledger refused the registration: " + failure.message());
                return;
            }
        }
        String problem = failures.stream()
                .filter(failure -> failure.code() != ErrorCode.NOT_LEADER)
                .map(Failure::message)
                .sorted()
                .findFirst()
                .orElse("the ledger has no leader");
        if (!problem.equals(lastProblem)) {
            LOG.info("not registered yet, retrying: {}", problem);
            lastProblem = problem;
        }
        context.loop()
                .schedule(
                        RETRY_NANOS / 2 + context.loop().getRandom().nextLong(RETRY_NANOS),
                        () -> sendRound(roundStartId));
    }
}
