package io.epochstore.acceptance.dashboard;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochstore.acceptance.fixture.ClusterFixture;
import io.epochstore.launcher.LocalCluster;
import io.epochstore.net.security.Role;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** The dashboard shows no health or figure that its ledger member has not just confirmed. */
class UnknownStateDashboardTest {
    /** The page needs 4 s at most. The rest allows for a busy machine. */
    private static final Duration MAX_DELAY = Duration.ofSeconds(10);

    @RegisterExtension
    final ClusterFixture fixture = new ClusterFixture();

    private Browser browser;

    @Test
    void showsUnknownWhileItsMemberIsPausedDeadOrStale() {
        LocalCluster cluster =
                fixture.startCluster(ClusterFixture.createC1Options().setNodeCount(3));
        browser = fixture.addResource(new Browser());
        browser.signIn(
                cluster.getManifest().ledger().getFirst().adminUrl(),
                cluster.getCredentials().readToken(Role.ADMIN),
                "ops");
        waitUntilHealthy();
        browser.clickElement("[data-node=node-1]");

        cluster.pauseProcess("ledger-1");
        checkStateBecomesUnknown("does not answer");
        browser.saveScreenshot("unknown");
        cluster.resumeProcess("ledger-1");
        waitUntilHealthy();

        cluster.killProcess("ledger-1");
        checkStateBecomesUnknown("does not answer");
        cluster.restartProcesses("ledger-1");
        waitUntilHealthy();

        cluster.killProcess("ledger-2");
        cluster.killProcess("ledger-3");
        checkStateBecomesUnknown("ledger-1 cannot reach the ledger's majority");
        assertThat(browser.takeConsoleErrors()).isEmpty();
    }

    private void waitUntilHealthy() {
        browser.waitForText("#health", "Healthy");
        browser.waitForText("#totals", "3 live copies", "3 of 3 up");
        browser.waitForText("#legend", "Active 3");
        browser.waitForText("#members", "leader");
        browser.waitForCount("#banner[hidden]", 1);
    }

    private void checkStateBecomesUnknown(String expectedCause) {
        long startNanos = System.nanoTime();
        browser.waitForText("#health", "Unknown");
        assertThat(Duration.ofNanos(System.nanoTime() - startNanos)).isLessThan(MAX_DELAY);
        assertThat(browser.evaluateExpression("document.title")).isEqualTo("Unknown · Epochstore");
        assertThat((String) browser.evaluateExpression("""
                        [...document.querySelectorAll('header, #totals, .plot-legend, #legend, #node-panel, #diagnostics')]
                            .map((element) => element.innerText).join()"""))
                .contains("Unknown 3", "Safe to stop\nUnknown")
                .doesNotContain("Healthy", "live copies", "3 up", "settled", "leader", "Active", "/s", " free");
        browser.waitForText("#banner", expectedCause);
    }
}
