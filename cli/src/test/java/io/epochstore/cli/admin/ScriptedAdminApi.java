package io.epochstore.cli.admin;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import io.epochstore.cli.Main;
import io.epochstore.common.Json;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Consumer;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** An admin API whose operations are done at once. ledger-1 shares its address with the nodes of host-1. */
final class ScriptedAdminApi implements AutoCloseable {
    static final String SECOND_MEMBER_BOOT_ID = "00000000-0000-0000-0000-000000000099";

    /** Each has the form {@code drain node-1 node-2}. */
    final List<String> operations = new CopyOnWriteArrayList<>();

    /** Runs after each operation with its text, and before each read with its path. */
    volatile Consumer<String> eventListener = _ -> {};

    /** The state of every operation in the list of operations. */
    volatile String listedState = "done";

    volatile boolean isStale;
    volatile String firstMemberRole = "leader";
    volatile String secondMemberRole = "follower";

    private final Map<String, ObjectNode> nodesByName = new ConcurrentSkipListMap<>();
    private final HttpServer server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    private final Path tokenFile;

    ScriptedAdminApi(Path directory) throws IOException {
        tokenFile = Files.writeString(directory.resolve("token"), "test-token-0123456789abcdef");
        server.createContext("/", this::handleExchange);
        server.start();
    }

    ObjectNode putNode(String name, int hostNumber, String state) {
        nodesByName.put(
                name,
                Json.MAPPER
                        .createObjectNode()
                        .put("name", name)
                        .put("rack", "rack-" + hostNumber)
                        .put("host", "host-" + hostNumber)
                        .put("address", "127.0.0.%d:7411".formatted(hostNumber))
                        .put("health", "UP")
                        .put("heartbeat_age_millis", 0));
        return setState(name, state);
    }

    ObjectNode setState(String name, String state) {
        return nodesByName.get(name).put("state", state).put("safe_to_stop", !state.equals("ACTIVE"));
    }

    /** Runs {@code epochstore node ARGUMENTS}, and returns its exit code. */
    int runNodeCommand(String... arguments) {
        List<String> command = new ArrayList<>(List.of("node"));
        command.addAll(List.of(arguments));
        command.addAll(List.of("--url=http://127.0.0.1:" + server.getAddress().getPort(), "--token-file=" + tokenFile));
        String[] words = command.toArray(String[]::new);
        return Main.createCommandLine(words).execute(words);
    }

    @Override
    public void close() {
        server.stop(0);
    }

    private void handleExchange(HttpExchange exchange) throws IOException {
        String path = exchange.getRequestURI().getPath();
        JsonNode request = Json.MAPPER.readTree(exchange.getRequestBody());
        if (!request.path("dry_run").asBoolean(false)) {
            eventListener.accept(request.has("type") ? applyOperation(request) : path);
        }
        byte[] body = Json.MAPPER.writeValueAsBytes(
                switch (path) {
                    case "/v1/cluster" -> Map.of("cluster_version", 4);
                    case "/v1/nodes" -> Map.of("stale", isStale, "nodes", nodesByName.values());
                    case "/v1/operations" ->
                        request.has("type")
                                ? describeOperation("add", "done")
                                : Map.of(
                                        "operations",
                                        operations.reversed().stream()
                                                .map(operation -> describeOperation(operation, listedState))
                                                .toList());
                    case "/v1/ledger/members" ->
                        Map.of(
                                "members",
                                List.of(
                                        Map.of(
                                                "name",
                                                "ledger-1",
                                                "admin_url",
                                                "http://localhost:7400",
                                                "role",
                                                firstMemberRole),
                                        Map.of(
                                                "name",
                                                "ledger-2",
                                                "admin_url",
                                                "http://127.0.0.99:7400",
                                                "boot_id",
                                                SECOND_MEMBER_BOOT_ID,
                                                "role",
                                                secondMemberRole)));
                    default -> describeOperation("add", "done");
                });
        try (exchange) {
            exchange.sendResponseHeaders(200, body.length);
            exchange.getResponseBody().write(body);
        }
    }

    private static Map<String, Object> describeOperation(String operation, String state) {
        List<String> words = List.of(operation.split(" "));
        return Map.of(
                "id",
                1,
                "type",
                words.getFirst(),
                "state",
                state,
                "nodes",
                words.subList(1, words.size()),
                "blockers",
                List.of());
    }

    private String applyOperation(JsonNode request) {
        String type = request.get("type").asString();
        List<String> names =
                request.get("nodes").valueStream().map(JsonNode::asString).toList();
        names.forEach(name -> setState(name, type.equals("maintenance") ? "MAINTENANCE" : "ACTIVE"));
        operations.add(type + " " + String.join(" ", names));
        return operations.getLast();
    }
}
