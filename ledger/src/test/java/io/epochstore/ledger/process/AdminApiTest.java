package io.epochstore.ledger.process;

import static io.epochstore.ledger.process.TestLedger.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.epochstore.core.Digest;
import io.epochstore.core.version.ProcessVersion;
import io.epochstore.ledger.admin.AdminApi;
import io.epochstore.ledger.admin.AdminContext;
import io.epochstore.ledger.state.RequestValidation;
import io.epochstore.net.security.Grant;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import tools.jackson.databind.JsonNode;

@Execution(ExecutionMode.CONCURRENT)
class AdminApiTest {
    @TempDir
    Path directory;

    @Test
    void servesEveryDocumentedRouteThroughAFollower() throws IOException {
        try (TestLedger ledger = TestLedger.startFounders(directory)) {
            int follower = ledger.findLeader(1) % 3 + 1;
            Digest digest = Digest.compute(new byte[] {1});
            ledger.startNode("node-1").heldDigests.add(digest);
            ledger.startNode("node-2");
            ledger.startNode("node-3");

            checkOperations(ledger, follower);
            JsonNode location = ledger.awaitFresh(follower, "/v1/blobs/" + digest);
            assertThat(location.get("current").valueStream().map(JsonNode::asString))
                    .containsExactlyInAnyOrder("node-1", "node-2", "node-3");
            assertThat(location.get("holders").toString()).isEqualTo("[\"node-1\"]");
            assertThat(ledger.awaitFresh(follower, "/v1/nodes")
                            .at("/nodes/0/state")
                            .asString())
                    .isEqualTo("ACTIVE");
            assertThat(ledger.sendRequest(follower, "GET", "/v1/seeds", "")
                            .requireStatus(200)
                            .get("seeds"))
                    .hasSize(3);
            assertThat(ledger.awaitFresh(follower, "/v1/diagnostics")
                            .get("node_count")
                            .asInt())
                    .isEqualTo(3);
            checkVersions(ledger, follower);
            assertThat(ledger.awaitFresh(follower, "/v1/namespaces").findValuesAsString("name"))
                    .containsExactly("default");
            ledger.awaitFresh(follower, "/v1/maintenance-batch?nodes=node-1&max_count=1");

            ledger.sendChange(follower, "PATCH", "/v1/settings?reason=test", "{'Repair_Latency_Target': '1500ms'}")
                    .requireStatus(200);
            assertThat(ledger.awaitFresh(follower, "/v1/settings")
                            .at("/settings/repair_latency_target")
                            .asString())
                    .isEqualTo("1500ms");
            long epoch = ledger.getEpoch(follower);
            assertThat(ledger.awaitFresh(follower, "/v1/history?after_epoch=1&limit=" + (epoch - 1))
                            .get("entries")
                            .valueStream()
                            .map(entry -> entry.get("epoch").asLong()))
                    .containsExactlyElementsOf(
                            LongStream.rangeClosed(2, epoch).boxed().toList());

            int version = ProcessVersion.CURRENT.maxVersion();
            ledger.sendChange(follower, "POST", "/v1/cluster/version", "{'version': %d}".formatted(version))
                    .requireStatus(200);
            ledger.sendChange(follower, "POST", "/v1/cluster/version", "{'version': 99}")
                    .requireStatus(409);
            ledger.sendChange(follower, "POST", "/v1/cluster/version", "{}").requireStatus(400);

            ledger.startMembers(4);
            ledger.sendChange(follower, "POST", "/v1/ledger/members", "{'add': ['%s']}".formatted(ledger.getAddress(4)))
                    .requireStatus(200);
            ledger.sendChange(follower, "DELETE", "/v1/ledger/members/ledger-4", "")
                    .requireStatus(200);
            assertThat(ledger.awaitFresh(follower, "/v1/ledger/members").get("members"))
                    .hasSize(3);

            assertThat(new String(
                            ledger.sendRequest(follower, "GET", "/metrics", "").body(), StandardCharsets.UTF_8))
                    .contains(
                            "epochstore_ledger_members 3.0",
                            "epochstore_cluster_blobs_by_copies{live_copies=\"3\"",
                            "epochstore_cluster_node_up{node=\"node-1\"");
            for (String path : List.of("/healthz", "/openapi.json", "/v1/ledger/backup", "/v1/token")) {
                waitUntil(() -> assertThat(
                                ledger.sendRequest(follower, "GET", path, "").status())
                        .isEqualTo(200));
            }
            assertThat(ledger.successfulRoutes)
                    .containsExactlyInAnyOrderElementsOf(OpenApiDocument.listRoutes())
                    .containsExactlyInAnyOrderElementsOf(listServedRoutes().stream()
                            .filter(route -> !route.matches("GET /(dashboard.*)?"))
                            .toList());
        }
    }

    @Test
    void servesARelabelAsDocumented() throws IOException {
        try (TestLedger ledger = TestLedger.startFounders(directory)) {
            int leader = ledger.findLeader(1);
            StubNode node = ledger.startNode("node-1");
            ledger.startNode("node-2");
            ledger.startNode("node-3");
            ledger.sendChange(
                            leader,
                            "POST",
                            "/v1/operations",
                            "{'type': 'add', 'nodes': ['node-1', 'node-2', 'node-3']}")
                    .requireStatus(202);
            waitUntil(() -> assertThat(node.getMap().hasPlacement()).isTrue());

            node.moveToRack("rack-of-node-2");

            waitUntil(() -> assertThat(ledger.awaitFresh(leader, "/v1/nodes")
                            .at("/nodes/0/unapproved_labels/rack")
                            .asString(""))
                    .isEqualTo("rack-of-node-2"));
            assertThat(ledger.awaitFresh(leader, "/v1/cluster").findValuesAsString("code"))
                    .contains("LABEL_UNAPPROVED");
            JsonNode preview = ledger.sendChange(
                            leader,
                            "POST",
                            "/v1/operations",
                            "{'type': 'relabel', 'nodes': ['node-1'], 'dry_run': true}")
                    .requireStatus(200);
            assertThat(preview.at("/relabel/forecast").findValuesAsString("rack_count"))
                    .containsExactly("3", "2", "2");
            JsonNode operation = ledger.sendChange(
                            leader, "POST", "/v1/operations", "{'type': 'relabel', 'nodes': ['node-1']}")
                    .requireStatus(202);
            assertThat(operation.at("/relabel/changes/0/old_labels/rack").asString())
                    .isEqualTo("rack-of-node-1");
        }
    }

    @Test
    void refusesMalformedRequestsOnNamespacesAndChangesNothing() throws IOException {
        try (TestLedger ledger = TestLedger.startFounders(directory)) {
            ledger.sendChange(
                            1,
                            "POST",
                            "/v1/operations",
                            "{'type': 'create_namespace', 'namespace': ' show ', 'quota': '2 gib', 'retention': 'None'}")
                    .requireStatus(202);
            long epoch = ledger.getEpoch(1);
            Map.of(
                            "'create_namespace', 'namespace': '<b>'", "lowercase",
                            "'create_namespace', 'namespace': 'a', 'retention': '0'", "positive value or none",
                            "'create_namespace', 'namespace': 'a', 'retention': '14'",
                                    "'retention': invalid value '14'",
                            "'update_namespace', 'namespace': 'show', 'quota': '-1GiB'", "'quota': invalid value",
                            "'update_namespace', 'quota': '1GiB'", "only together with 'namespace'",
                            "'sweep', 'namespace': 'show', 'generation': '2'", "generation",
                            "'delete_namespace', 'namespace': 'shows'", "no namespace is named 'shows'",
                            "'delete_namespace', 'namespace': 'show', 'nodes': ['node-1']", "nodes do not apply",
                            "'drain', 'nodes': ['node-1'], 'namespace': 'show'", "a namespace does not apply",
                            "'purge', 'digests': ['abc']", "expected 64")
                    .forEach((fields, message) -> assertThat(
                                    ledger.sendChange(1, "POST", "/v1/operations", "{'type': %s}".formatted(fields))
                                            .requireStatus(400)
                                            .get("message")
                                            .asString())
                            .contains(message));
            ledger.sendChange(
                            1,
                            "POST",
                            "/v1/operations",
                            "{'type': 'delete_namespace', 'namespace': 'show', 'dry_run': true}")
                    .requireStatus(200);

            assertThat(ledger.getEpoch(1)).isEqualTo(epoch);
            assertThat(ledger.awaitFresh(1, "/v1/namespaces")
                            .at("/namespaces/1/quota_bytes")
                            .asLong())
                    .isEqualTo(2L << 30);
        }
    }

    /** Registering the routes uses no part of the context. */
    private static List<String> listServedRoutes() {
        try (var api = new AdminApi(new AdminContext(null, null, null, null, false), _ -> Grant.NONE)) {
            return api.getRouter().listRoutes();
        }
    }

    private static void checkVersions(TestLedger ledger, int member) {
        assertThat(ledger.awaitFresh(member, "/v1/cluster")
                        .get("cluster_version")
                        .asInt())
                .isEqualTo(ProcessVersion.CURRENT.maxVersion());
        for (JsonNode processes : List.of(
                ledger.awaitFresh(member, "/v1/nodes").get("nodes"),
                ledger.awaitFresh(member, "/v1/ledger/members").get("members"))) {
            assertThat(processes.findValuesAsString("version")).hasSize(3).contains(ProcessVersion.CURRENT.release());
        }
    }

    private static void checkOperations(TestLedger ledger, int member) {
        String nodes = "'nodes': ['node-1', 'node-2', 'node-3']";
        long epoch = ledger.getEpoch(member);
        JsonNode preview = ledger.sendChange(
                        member, "POST", "/v1/operations", "{'type': 'add', %s, 'dry_run': true}".formatted(nodes))
                .requireStatus(200);
        assertThat(preview.get("id").isNull()).isTrue();
        assertThat(ledger.getEpoch(member)).isEqualTo(epoch);

        String add = "{'type': 'ADD', %s, 'reason': 'first nodes'}".formatted(nodes);
        Set<Long> ids = new HashSet<>();
        for (int target = 1; target <= 3; target++) {
            int receiver = target;
            waitUntil(() ->
                    ids.add(ledger.sendRequest(receiver, "POST", "/v1/operations", add, "Idempotency-Key", "key-1")
                            .requireStatus(202)
                            .get("id")
                            .asLong()));
        }
        assertThat(ids).hasSize(1);
        String addPath = "/v1/operations/" + ids.iterator().next();
        waitUntil(
                () -> assertThat(ledger.awaitFresh(member, addPath).get("state").asString())
                        .isEqualTo("done"));

        JsonNode refusal = ledger.sendChange(member, "POST", "/v1/operations", "{'type': 'drain', 'nodes': ['node-1']}")
                .requireStatus(409);
        assertThat(refusal.get("code").asString()).isEqualTo("UNSAFE");
        assertThat(refusal.get("blockers")).isNotEmpty();

        // The stub nodes send no sync reports, so this operation stays active.
        JsonNode maintenance = ledger.sendChange(
                        member, "POST", "/v1/operations", "{'type': 'maintenance', 'nodes': ['node-3']}")
                .requireStatus(202);
        JsonNode cancelled = ledger.sendChange(
                        member, "POST", "/v1/operations/%s/cancel".formatted(maintenance.get("id")), "")
                .requireStatus(200);
        assertThat(cancelled.get("state").asString()).isEqualTo("cancelled");
        assertThat(ledger.awaitFresh(member, "/v1/operations").get("operations"))
                .hasSize(3);
    }

    @Test
    void refusesBadRequestsWithTheirCause() throws IOException {
        record BadRequest(String method, String path, String body, int status, String cause) {}
        List<BadRequest> requests = List.of(
                new BadRequest("POST", "/v1/operations", "{", 400, "invalid JSON"),
                new BadRequest("PATCH", "/v1/settings", "{\"down_timeout\": \"0s\"}", 400, "at least 100ms"),
                new BadRequest("PATCH", "/v1/settings", "{\"majority_probe_rate\": 0}", 400, "at least 1"),
                new BadRequest(
                        "POST",
                        "/v1/operations",
                        "{\"type\": \"drain\", \"nodes\": [\"a\"], \"operator\": \"a\\nb\"}",
                        400,
                        "U+000A"),
                new BadRequest(
                        "POST",
                        "/v1/operations",
                        "{\"type\": \"drain\", \"nodes\": [\"a\"], \"duration\": \"1h\"}",
                        400,
                        "only to maintenance"),
                new BadRequest(
                        "POST", "/v1/operations", "{\"type\": \"maintenance\", \"duration\": \"0s\"}", 400, "positive"),
                new BadRequest(
                        "POST",
                        "/v1/operations",
                        "{'type': 'add', 'nodes': ['a'], 'dryrun': true}",
                        400,
                        "unknown field 'dryrun', expected one of ["),
                new BadRequest("POST", "/v1/operations?dry_run=true", "{'type': 'add'}", 400, "parameter 'dry_run'"),
                new BadRequest(
                        "PATCH",
                        "/v1/settings?dry_run=true",
                        "{'repair_latency_target': '1s'}",
                        400,
                        "parameter 'dry_run'"),
                new BadRequest(
                        "POST", "/v1/ledger/members?dry_run", "{'remove': ['ledger-1']}", 400, "parameter 'dry_run'"),
                new BadRequest("DELETE", "/v1/ledger/members/ledger-1?dry_run=1", "", 400, "parameter 'dry_run'"),
                new BadRequest("POST", "/v1/operations/7/cancel", "{'dry_run': true}", 400, "takes no body"),
                new BadRequest("POST", "/v1/operations/7/cancel", "{}", 404, "7"),
                new BadRequest(
                        "POST", "/v1/operations", "{'type': 'delete', 'nodes': ['a']}", 400, "expected one of [add,"),
                new BadRequest("POST", "/v1/operations", "{'type': 'add', 'nodes': [null]}", 400, "empty element"),
                new BadRequest("POST", "/v1/operations", "{'type': 'add', 'nodes': ['node-9']}", 400, "node-9"),
                new BadRequest(
                        "POST", "/v1/operations", "{'type': 'declare_loss', 'digests': ['12']}", 400, "64 hexadecimal"),
                new BadRequest(
                        "POST",
                        "/v1/operations",
                        "{'type': 'add', 'reason': '%s'}".formatted("x".repeat(1025)),
                        400,
                        "at most 1024"),
                new BadRequest("POST", "/v1/operations/7/cancel", "", 404, "7"),
                new BadRequest("GET", "/v1/operations/seven", "", 404, "seven"),
                new BadRequest("GET", "/v1/history?limit=0", "", 400, "limit=0"),
                new BadRequest("GET", "/v1/blobs/xyz", "", 400, "64 hexadecimal"),
                new BadRequest("PATCH", "/v1/settings", "[]", 400, "expected an object"),
                new BadRequest(
                        "PATCH",
                        "/v1/settings",
                        "{'repair_latency_target': '1s', 'down_timeout': 'soon'}",
                        400,
                        "soon"),
                new BadRequest("POST", "/v1/ledger/members", "{'add': ['ledger-4']}", 400, "NAME=HOST"),
                new BadRequest("DELETE", "/v1/ledger/members/ledger-9", "", 400, "unknown member"),
                new BadRequest("DELETE", "/v1/ledger/members/ledger-1", "", 409, "2 members"));
        try (TestLedger ledger = TestLedger.startFounders(directory)) {
            for (BadRequest request : requests) {
                JsonNode error = ledger.sendChange(1, request.method(), request.path(), request.body())
                        .requireStatus(request.status());
                assertThat(error.get("message").asString()).contains(request.cause());
            }
            assertThat(ledger.getEpoch(1)).isEqualTo(1);

            for (String route : OpenApiDocument.listRoutes()) {
                String[] methodAndPath = route.replaceAll("\\{\\w+}", "1").split(" ", 2);
                boolean isPublic =
                        Set.of("/healthz", "/readyz", "/openapi.json").contains(methodAndPath[1]);
                int status = ledger.sendRequest(
                                1, methodAndPath[0], methodAndPath[1], "", "Authorization", "Bearer wrong")
                        .status();
                assertThat(status == 401).as(route).isEqualTo(!isPublic);
            }
        }
    }

    @Test
    void refusesAMistypedOrRepeatedPrecondition() throws IOException {
        try (TestLedger ledger = TestLedger.startFounders(directory)) {
            ledger.startNode("node-1");
            for (String fields : List.of(
                    "'expected_epoch': ''",
                    "'expected_epoch': ' '",
                    "'expected_epoch': 'null'",
                    "'expected_epoch': 2.5",
                    "'dry_run': ''",
                    "'dry_run': 'null'",
                    "'dry_run': null",
                    "'dry_run': 0",
                    "'dry_run': true, 'dry_run': false")) {
                JsonNode error = ledger.sendChange(
                                1,
                                "POST",
                                "/v1/operations",
                                "{'type': 'add', 'nodes': ['node-1'], %s}".formatted(fields))
                        .requireStatus(400);
                assertThat(error.get("message").asString()).containsAnyOf("expected_epoch", "dry_run");
            }
        }
    }

    @Test
    void documentsTheLengthLimitsOfAnOperationRequest() {
        assertThat(OpenApiDocument.getMaxLength("OperationRequest", "operator"))
                .isEqualTo(RequestValidation.MAX_NAME_LENGTH);
        assertThat(OpenApiDocument.getMaxLength("OperationRequest", "reason"))
                .isEqualTo(RequestValidation.MAX_REASON_LENGTH);
    }

    @Test
    void showsTheLastVersionOfASilentMemberAndRefusesToCommitWithoutIt() throws IOException {
        try (TestLedger ledger = TestLedger.startFounders(directory)) {
            ledger.startNodes(3);
            ledger.awaitFresh(1, "/v1/ledger/members");

            ledger.stopMembers(3);

            JsonNode member = ledger.awaitFresh(1, "/v1/ledger/members").at("/members/2");
            assertThat(member.get("role").asString()).isEqualTo("unreachable");
            assertThat(member.get("version").asString()).isEqualTo(ProcessVersion.CURRENT.release());
            assertThat(member.get("applied_index").isNull()).isTrue();
            String commit = "{'version': %d}".formatted(ProcessVersion.CURRENT.maxVersion());
            assertThat(ledger.sendChange(1, "POST", "/v1/cluster/version", commit)
                            .requireStatus(409)
                            .get("message")
                            .asString())
                    .contains("do not answer");
        }
    }

    @Test
    void showsStaleStateAndRefusesChangesWithoutAMajority() throws IOException {
        try (TestLedger ledger = TestLedger.startFounders(directory)) {
            int leader = ledger.findLeader(1);
            int[] followers = {leader % 3 + 1, (leader + 1) % 3 + 1};
            ledger.setScrubRate(leader, 1);
            ledger.stopMembers(followers);

            JsonNode refusal = ledger.sendRequest(leader, "PATCH", "/v1/settings", "{'scrub_rate': '2B'}")
                    .requireStatus(503);
            assertThat(refusal.get("code").asString()).isEqualTo("NO_QUORUM");
            JsonNode cluster =
                    ledger.sendRequest(leader, "GET", "/v1/cluster", "").requireStatus(200);
            assertThat(cluster.get("stale").asBoolean()).isTrue();
            assertThat(cluster.get("epoch").asLong()).isEqualTo(2);
            ledger.sendRequest(leader, "GET", "/v1/operations/1", "").requireStatus(503);

            ledger.startMembers(followers);
            ledger.waitUntilReady(1, 2, 3);
            assertThat(ledger.awaitFresh(leader, "/v1/settings")
                            .at("/settings/scrub_rate")
                            .asString())
                    .isEqualTo("1B");
        }
    }
}
