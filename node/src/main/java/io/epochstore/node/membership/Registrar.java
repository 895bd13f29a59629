package io.epochstore.node.membership;

import io.epochstore.core.map.ClusterMap;
import io.epochstore.core.map.EpochLease;
import io.epochstore.core.message.ErrorCode;
import io.epochstore.core.message.LedgerRequest.Register;
import io.epochstore.core.message.Response.Failure;
import io.epochstore.core.message.Response.Registered;
import io.epochstore.core.runtime.Endpoint;
import io.epochstore.core.runtime.Lane;
import io.epochstore.core.version.ProcessVersion;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * P1: registers the node after each start, and again whenever the map names another incarnation of it. If an earlier
 * process of its name may still run, the node behaves as if it were not registered until that one's epoch lease has expired.
 */
public final class Registrar {
    private static final Logger LOG = LoggerFactory.getLogger(Registrar.class);
    private static final long TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(3);
    private static final long RETRY_NANOS = TimeUnit.MILLISECONDS.toNanos(200);
    private static final long PROBE_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);
    private static final long REREGISTER_DELAY_NANOS = TimeUnit.SECONDS.toNanos(1);
    private static final int MAX_SUPERSESSIONS = 5;

    /** A registration that lasts this long resets the count of supersessions. */
    private static final long STABLE_REGISTRATION_NANOS = TimeUnit.SECONDS.toNanos(30);

    private final NodeContext context;
    private final NodeConfig config;
    private final LedgerDirectory directory;
    private final MajorityCheck majorityCheck;
    private final LongConsumer retirementHandler;
    private final Consumer<StopCause> fatalErrorHandler;

    /** The start ID that awaits a reply, or null. */
    private @Nullable UUID startId;

    private @Nullable UUID lastStartId;
    private String lastProblem = "";
    private long lastIncarnation;
    private boolean isAwaitingLeaseExpiry;
    private long servingStartNanos;
    private int supersessionCount;

    /** Creates a registrar that passes the ledger's epoch to {@code retirementHandler} if the data directory is retired. */
    public Registrar(
            NodeContext context,
            NodeConfig config,
            LedgerDirectory directory,
            MajorityCheck majorityCheck,
            LongConsumer retirementHandler,
            Consumer<StopCause> fatalErrorHandler) {
        this.context = context;
        this.config = config;
        this.directory = directory;
        this.majorityCheck = majorityCheck;
        this.retirementHandler = retirementHandler;
        this.fatalErrorHandler = fatalErrorHandler;
    }

    public void start() {
        context.view().addListener(map -> {
            if (context.view().isRegistrationSuperseded()) {
                handleSupersession(map);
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

    boolean isAwaitingLeaseExpiry() {
        return isAwaitingLeaseExpiry;
    }

    /** Returns the start ID of the latest registration, whether or not it has been answered. */
    @Nullable
    UUID findLastStartId() {
        return lastStartId;
    }

    /** Returns the highest epoch that this process or its data directory knows of. */
    long getHighestEpoch() {
        return Math.max(
                context.view().getMapEpoch(),
                Math.max(lastIncarnation, context.store().getLastIncarnation()));
    }

    private void beginRegistration() {
        RandomGenerator random = context.loop().getRandom();
        startId = new UUID(random.nextLong(), random.nextLong());
        lastStartId = startId;
        sendRound(startId);
    }

    /** Asks every member, since only the leader accepts and a starting node does not know which one that is. */
    private void sendRound(UUID roundStartId) {
        if (!roundStartId.equals(startId)) {
            return;
        }
        var request = new Register(
                config.clusterId(),
                config.profile(),
                context.store().getStoreId(),
                roundStartId,
                getHighestEpoch(),
                config.version(),
                context.store().listLostPartitions());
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
        lastIncarnation = registered.incarnation();
        long supersededIncarnation = registered.supersededIncarnation();
        // This process holds the lock that the superseded one held, so that one has exited.
        boolean hasPredecessorExited = supersededIncarnation == context.store().getExclusiveIncarnation();
        if (supersededIncarnation == 0 || hasPredecessorExited) {
            startServing(registered);
            return;
        }
        LOG.info(
                "waiting {} ms for the lease of incarnation={}, whose process may still be running",
                TimeUnit.NANOSECONDS.toMillis(EpochLease.EXPIRY_WAIT_NANOS),
                supersededIncarnation);
        isAwaitingLeaseExpiry = true;
        context.loop().schedule(EpochLease.EXPIRY_WAIT_NANOS, () -> startServing(registered));
    }

    /** Only now is the incarnation recorded, or a restart during the wait would skip the rest of it. */
    private void startServing(Registered registered) {
        isAwaitingLeaseExpiry = false;
        servingStartNanos = context.loop().readNanos();
        context.store().recordExclusiveIncarnation(registered.incarnation());
        context.view().setRegistration(registered.nodeId(), registered.incarnation());
    }

    /**
     * The ledger refuses the new registration if the other process answers its ping. Two processes that it cannot ping
     * would supersede each other for ever, so one of them stops.
     */
    private void handleSupersession(ClusterMap map) {
        context.view().clearRegistration();
        boolean wasStable = context.loop().readNanos() - servingStartNanos >= STABLE_REGISTRATION_NANOS;
        supersessionCount = wasStable ? 1 : supersessionCount + 1;
        if (supersessionCount == MAX_SUPERSESSIONS) {
            String message = "another process has registered with name=%s %d times in a row; run only one"
                    .formatted(config.profile().endpoint().name(), supersessionCount);
            fatalErrorHandler.accept(new StopCause(StopCause.Kind.PERMANENT_FAILURE, message));
        } else {
            LOG.warn("epoch={} does not name this process's incarnation; registering again", map.epoch());
            context.loop().schedule(REREGISTER_DELAY_NANOS, this::beginRegistration);
        }
    }

    private void handleFailedRound(UUID roundStartId, List<Failure> failures) {
        boolean isRejectedByAll = failures.stream()
                .allMatch(failure -> failure.code() == ErrorCode.WRONG_TARGET
                        || failure.code() == ErrorCode.UNAUTHORIZED
                        || failure.code() == ErrorCode.INCOMPATIBLE_VERSION);
        for (Failure failure : failures) {
            if (failure.code() == ErrorCode.RETIRED) {
                startId = null;
                context.view().markRetired();
                retirementHandler.accept(failure.epoch());
                return;
            }
            if (isRejectedByAll || failure.code() == ErrorCode.REGISTRATION_REFUSED) {
                startId = null;
                // A rejected connection may be the members' fault, which ends without a change to this node.
                StopCause.Kind kind = isRejectedByAll ? StopCause.Kind.FAILURE : StopCause.Kind.PERMANENT_FAILURE;
                String message = "the ledger refused the registration: " + failure.message();
                // A ledger of an older release cannot name the step.
                boolean isLedgerTooOld = IntStream.range(1, ProcessVersion.CURRENT.minVersion())
                        .anyMatch(version -> message.contains("has committed version %d,".formatted(version)));
                fatalErrorHandler.accept(
                        new StopCause(kind, isLedgerTooOld ? message + "; " + ProcessVersion.UPGRADE_STEP : message));
                return;
            }
        }
        String problem = failures.stream()
                .filter(failure -> failure.code() != ErrorCode.NOT_LEADER)
                // The leader's answer has the cause, even if another member is down.
                .min(Comparator.comparing((Failure failure) -> failure.code() != ErrorCode.NO_QUORUM)
                        .thenComparing(Failure::message))
                .map(Failure::message)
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
