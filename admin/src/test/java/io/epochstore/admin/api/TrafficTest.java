package io.epochstore.admin.api;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Collections;
import org.junit.jupiter.api.Test;

class TrafficTest {
    @Test
    void roundsRequestRatesOnlyAfterTheyAreAdded() {
        Traffic total = Collections.nCopies(60, new Traffic(0.4, 0, 0.25, 0, 0, 0, 0)).stream()
                .reduce(Traffic.NONE, Traffic::addTraffic);

        assertThat(AdminJson.createDocument(total).toString())
                .contains("\"reads_per_second\":24,", "\"writes_per_second\":15,");
    }
}
