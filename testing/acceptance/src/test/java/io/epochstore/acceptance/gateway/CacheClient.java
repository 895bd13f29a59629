package io.epochstore.acceptance.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochstore.acceptance.fixture.ClusterFixture;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.Map;

/** The cache entries of a cluster, through the HTTP port of one node. */
record CacheClient(GatewayClient gateway) {
    CacheClient(ClusterFixture fixture, String nodeName) {
        this(new GatewayClient(fixture, nodeName));
    }

    HttpResponse<byte[]> sendPut(String path, byte[] value) {
        return gateway.sendRequest(gateway.createRequest(path).PUT(BodyPublishers.ofByteArray(value)));
    }

    void putValue(String path, byte[] value) {
        HttpResponse<byte[]> response = sendPut(path, value);
        assertThat(response.statusCode())
                .as(new String(response.body(), StandardCharsets.UTF_8))
                .isEqualTo(201);
    }

    /** Returns false for a miss. Any other answer than that or {@code expectedValue} fails the test. */
    boolean isHit(String path, byte[] expectedValue) {
        HttpResponse<byte[]> response = gateway.getPath(path);
        if (response.statusCode() == 404) {
            return false;
        }
        assertThat(response.statusCode()).as(path).isEqualTo(200);
        assertThat(Arrays.mismatch(response.body(), expectedValue))
                .as("index of the first wrong byte of %s", path)
                .isEqualTo(-1);
        return true;
    }

    void assertHit(String path, byte[] expectedValue) {
        assertThat(isHit(path, expectedValue)).as("%s is a hit", path).isTrue();
    }

    void assertMiss(String path) {
        GatewayClient.assertError(gateway.getPath(path), 404, "CACHE_MISS");
    }

    long countHits(Map<String, byte[]> valuesByPath) {
        return valuesByPath.entrySet().stream()
                .filter(entry -> isHit(entry.getKey(), entry.getValue()))
                .count();
    }
}
