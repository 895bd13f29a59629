package io.epochstore.node.service;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochstore.core.map.Namespace;
import java.util.HashMap;
import java.util.Map;
import org.junit.jupiter.api.Test;

class SpoolAccountTest {
    private static final Namespace LIMITED =
            Namespace.createPermanent(5, "team-a").withQuota(1 << 20, true);

    private final Map<Long, Long> bytesByNamespaceId = new HashMap<>();

    @Test
    void namespaceWithAQuotaLeavesHalfOfTheFreeSpace() {
        long freeBytes = 1000;
        for (int index = 0; index < 100; index++) {
            if (openAccount(LIMITED).reserveSpace(10, freeBytes).isEmpty()) {
                freeBytes -= 10;
            }
        }

        assertThat(freeBytes).isEqualTo(500);
        assertThat(openAccount(Namespace.INITIAL_DEFAULT).reserveSpace(500, freeBytes))
                .isEmpty();
    }

    @Test
    void onlyASingleUploadExceedsTheQuota() {
        long freeBytes = 1L << 50;
        SpoolAccount first = openAccount(LIMITED);
        assertThat(first.reserveSpace(SpoolAccount.MIN_LIMIT_BYTES, freeBytes)).isEmpty();
        assertThat(first.reserveSpace(SpoolAccount.MIN_LIMIT_BYTES, freeBytes)).isEmpty();
        assertThat(openAccount(LIMITED).reserveSpace(1, freeBytes)).isPresent();

        first.close();

        assertThat(bytesByNamespaceId).isEmpty();
        assertThat(openAccount(LIMITED).reserveSpace(1, freeBytes)).isEmpty();
    }

    private SpoolAccount openAccount(Namespace namespace) {
        return new SpoolAccount(bytesByNamespaceId, namespace);
    }
}
