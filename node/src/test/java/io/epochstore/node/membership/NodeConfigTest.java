package io.epochstore.node.membership;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class NodeConfigTest {
    @ParameterizedTest
    @CsvSource({"1024, 1, 32", "192, 1, 32", "96, 1, 16", "1536, 16, 16", "1200, 100, 2"})
    void sharesASixthOfTheHeapAmongTheCachesOfAJvm(long heapMib, int jvmNodeCount, long expectedCacheMib) {
        assertThat(NodeConfig.computeCacheBytes(heapMib << 20, jvmNodeCount)).isEqualTo(expectedCacheMib << 20);
    }
}
