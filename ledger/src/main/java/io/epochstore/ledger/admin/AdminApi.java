package io.epochstore.ledger.admin;

import io.epochstore.http.AccessPolicy;
import io.epochstore.http.HttpException;
import io.epochstore.http.HttpExchange;
import io.epochstore.http.ResourceHandler;
import io.epochstore.http.Router;
import io.epochstore.ledger.raft.RaftMember;
import io.epochstore.ledger.raft.storage.StateFile;
import io.epochstore.ledger.state.LedgerState;
import io.epochstore.ledger.state.RejectionCode;
import io.epochstore.net.security.Authorizer;
import io.epochstore.net.security.Role;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.io.IOException;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.function.Function;
import tools.jackson.databind.node.ObjectNode;

/** The routes of the admin API. docs/admin-api.md and the resource openapi.json describe them. */
public final class AdminApi implements AutoCloseable {
    private interface BlockingHandler {
        void handleExchange(HttpExchange exchange) throws IOException, InterruptedException;
    }

    private interface Query {
        ObjectNode createDocument(HttpExchange exchange) throws IOException;
    }

    private static final int MAX_REQUEST_COUNT = 256;

    /** How long a read waits for a majority before it answers with stale state. Covers an election. */
    private static final Duration FRESHNESS_TIMEOUT = Duration.ofMillis(1500);

    private final AdminContext context;
    private final ChangeExecutor changes;
    private final AccessPolicy readPolicy;
    private final AccessPolicy changePolicy;
    private final Router router = new Router();
    private final Semaphore requestPermits = new Semaphore(MAX_REQUEST_COUNT);
    private final ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor();

    public AdminApi(AdminContext context, Authorizer authorizer) {
        this.context = context;
        changes = new ChangeExecutor(context);
        readPolicy = AccessPolicy.requireRole(authorizer, Role.ADMIN_READ);
        changePolicy = AccessPolicy.requireRole(authorizer, Role.ADMIN);

        Queries queries = new Queries(context);
        addQuery("/v1/cluster", queries::describeCluster);
        addQuery("/v1/nodes", queries::listNodes);
        addQuery("/v1/history", queries::listHistory);
        addQuery("/v1/operations", queries::listOperations);
        addQuery("/v1/operations/{id}", queries::describeOperation);
        addQuery("/v1/maintenance-batch", queries::selectMaintenanceBatch);
        addQuery("/v1/blobs/{digest}", queries::locateBlob);
        addQuery("/v1/settings", queries::describeSettings);
        addQuery("/v1/ledger/members", queries::describeLedger);

        addChange(HttpMethod.POST, "/v1/operations", ChangeParser::parseOperation);
        addChange(HttpMethod.POST, "/v1/operations/{id}/cancel", ChangeParser::parseCancellation);
        addChange(HttpMethod.PATCH, "/v1/settings", ChangeParser::parseSettings);
        addChange(HttpMethod.POST, "/v1/cluster/version", ChangeParser::parseVersion);
        addChange(HttpMethod.POST, "/v1/ledger/members", ChangeParser::parseMembers);
        addChange(HttpMethod.DELETE, "/v1/ledger/members/{name}", ChangeParser::parseMemberRemoval);

        addBlockingRoute(HttpMethod.GET, "/v1/ledger/backup", readPolicy, this::sendBackup);
        addBlockingRoute(
                HttpMethod.GET,
                "/v1/seeds",
                readPolicy,
                exchange -> exchange.sendJson(HttpResponseStatus.OK, queries.listSeeds()));
        addBlockingRoute(HttpMethod.GET, "/metrics", readPolicy, new LedgerMetrics(context)::sendMetrics);
        router.addRoute(HttpMethod.GET, "/healthz", AccessPolicy.PUBLIC, AdminApi::sendOk);
        router.addRoute(HttpMethod.GET, "/readyz", AccessPolicy.PUBLIC, this::sendReadiness);
        router.addRoute(
                HttpMethod.GET,
                "/openapi.json",
                AccessPolicy.PUBLIC,
                new ResourceHandler(AdminApi.class, "openapi.json"));
        Dashboard.addRoutes(router);
    }

    public Router getRouter() {
        return router;
    }

    /** Serves a change that a member has forwarded to this one as the leader. Blocks. */
    public byte[] handleForwardedRequest(byte[] request) {
        return changes.serveChange(request);
    }

    @Override
    public void close() {
        threads.shutdownNow();
    }

    private void addQuery(String pattern, Query query) {
        addBlockingRoute(HttpMethod.GET, pattern, readPolicy, exchange -> {
            RaftMember member = context.member();
            boolean isFresh =
                    member.hasSeenLeaderWithin(FRESHNESS_TIMEOUT) && member.awaitFreshState(FRESHNESS_TIMEOUT);
            try {
                exchange.sendJson(
                        HttpResponseStatus.OK, query.createDocument(exchange).put("stale", !isFresh));
            } catch (HttpException e) {
                // Stale state cannot show that something does not exist.
                throw isFresh || e.getCode().equals(RejectionCode.INVALID_REQUEST.name())
                        ? e
                        : AdminErrors.createUnavailable("by this member's stale state: " + e.getMessage());
            }
        });
    }

    private void addChange(HttpMethod method, String pattern, Function<HttpExchange, Change> parser) {
        addBlockingRoute(method, pattern, changePolicy, exchange -> {
            Change.Reply reply = changes.submitChange(parser.apply(exchange));
            exchange.sendBytes(
                    HttpResponseStatus.valueOf(reply.statusCode()), HttpHeaderValues.APPLICATION_JSON, reply.json());
        });
    }

    private void addBlockingRoute(HttpMethod method, String pattern, AccessPolicy policy, BlockingHandler handler) {
        router.addRoute(method, pattern, policy, exchange -> {
            if (!requestPermits.tryAcquire()) {
                throw HttpException.createOverloaded(MAX_REQUEST_COUNT + " admin requests are in progress");
            }
            threads.execute(() -> runHandler(handler, exchange));
        });
    }

    private void runHandler(BlockingHandler handler, HttpExchange exchange) {
        try {
            handler.handleExchange(exchange);
        } catch (IOException e) {
            exchange.sendFailure(AdminErrors.createUnavailable(String.valueOf(e.getMessage())));
        } catch (InterruptedException e) {
            exchange.sendFailure(AdminErrors.createRejection(RejectionCode.OUTCOME_UNKNOWN, "the member is stopping"));
        } catch (RuntimeException e) {
            exchange.sendFailure(e);
        } finally {
            requestPermits.release();
        }
    }

    private void sendBackup(HttpExchange exchange) throws IOException, InterruptedException {
        if (!context.member().awaitFreshState(FRESHNESS_TIMEOUT)) {
            throw AdminErrors.createRejection(
                    RejectionCode.NO_QUORUM,
                    "this member cannot reach a majority; recover from its data directory instead");
        }
        LedgerState state = context.readState();
        exchange.setHeader("Epochstore-Epoch", state.getEpoch())
                .sendBytes(
                        HttpResponseStatus.OK, HttpHeaderValues.APPLICATION_OCTET_STREAM, StateFile.encodeState(state));
    }

    private void sendReadiness(HttpExchange exchange) {
        String obstacle = context.member().findObstacle();
        if (obstacle != null) {
            throw AdminErrors.createUnavailable(obstacle);
        }
        sendOk(exchange);
    }

    private static void sendOk(HttpExchange exchange) {
        exchange.sendJson(HttpResponseStatus.OK, Map.of("status", "ok"));
    }
}
