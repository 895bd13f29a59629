package io.epochstore.acceptance.fault;

import io.epochstore.acceptance.fixture.ClusterFixture;
import io.epochstore.acceptance.fixture.LoadedCluster;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Tests that share one cluster under load, which must recover from each. The subclass starts it before all tests. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
abstract class SharedClusterTestBase {
    @RegisterExtension
    final ClusterFixture fixture = new ClusterFixture();

    LoadedCluster cluster;

    @AfterEach
    final void runRecoveryCheck() {
        verifyRecovery();
    }

    void verifyRecovery() {
        cluster.verifyRecovery();
    }
}
