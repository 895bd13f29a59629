package io.epochstore.cli.admin;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochstore.admin.api.AdminJson;
import io.epochstore.admin.api.NodeList;
import io.epochstore.admin.client.AdminResponse;
import io.epochstore.common.Json;
import java.util.List;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

class NodeTableTest {
    @Test
    void keepsTheFieldsAndStatesOfANewerRelease() {
        JsonNode document = Json.MAPPER.readTree("""
        {"nodes": [{"name": "node-1"}, {"name": "node-2", "state": "QUARANTINED", "zone": "a"}], "stale": true}""");
        var allNodes = new AdminResponse<>(AdminJson.parseDocument(document, NodeList.class), document);

        AdminResponse<NodeList> selected = NodeTable.retainNodes(allNodes, List.of("node-2"));

        assertThat(selected.document()).isEqualTo(Json.MAPPER.readTree("""
        {"nodes": [{"name": "node-2", "state": "QUARANTINED", "zone": "a"}], "stale": true}"""));
        assertThat(NodeTable.formatNodes(selected.value().nodes()))
                .contains("QUARANTINED")
                .doesNotContain("node-1");
    }
}
