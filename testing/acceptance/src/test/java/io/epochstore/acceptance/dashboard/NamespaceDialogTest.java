package io.epochstore.acceptance.dashboard;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochstore.acceptance.fixture.ClusterFixture;
import io.epochstore.admin.api.NamespaceList;
import io.epochstore.admin.api.NamespaceStatus;
import io.epochstore.admin.api.OperationRequest;
import io.epochstore.core.map.OperationType;
import io.epochstore.launcher.LocalCluster;
import io.epochstore.net.security.Role;
import java.nio.charset.StandardCharsets;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.openqa.selenium.Keys;

/** The dialogs of a namespace, while others change it or the ledger fails. */
class NamespaceDialogTest {
    private static final String NAME = "w".repeat(63);
    private static final String ROW = "[data-namespace=" + NAME + "]";
    private static final String RESULT = "#action-result";
    private static final String CONFIRM = "#action-confirm";

    @RegisterExtension
    final ClusterFixture fixture = new ClusterFixture();

    private LocalCluster cluster;
    private Browser browser;

    @BeforeEach
    void openPage() {
        cluster = fixture.startCluster(
                ClusterFixture.createOptions().setLedgerCount(1).setNodeCount(3).putSetting("retention_tick", "200ms"));
        submitChange(OperationType.CREATE_NAMESPACE, "30d", "1GiB");
        browser = fixture.addResource(new Browser());
        browser.signIn(
                cluster.getManifest().listAdminUrls().getFirst().resolve("/"),
                cluster.getCredentials().readToken(Role.ADMIN),
                "alice");
        browser.clickElement("nav a:last-child");
        waitForBlobCount(0);
    }

    @Test
    void deletesNeitherUncountedBlobsNorTheSuccessorOfANamespace() {
        browser.clickElement(ROW + " [data-delete-namespace]");
        browser.waitForText(RESULT, "It ends 0 blobs");
        assertThat(
                        browser.evaluateExpression(
                                "[...document.querySelectorAll('dialog, dialog form')].every((box) => box.scrollWidth <= box.clientWidth)"))
                .as("the dialog shows its whole text")
                .isEqualTo(true);
        putBlobs();

        browser.clickElement(CONFIRM);
        browser.waitForText(RESULT, "confirm again", "It ends 20 blobs");
        assertThat(getNamespace().closed()).isFalse();

        fixture.getAdminClient().updateSettings(Map.of("undo_period", "1s"));
        fixture.getAdminClient()
                .runOperation(
                        OperationRequest.ofNamespace(OperationType.DELETE_NAMESPACE, NAME), ClusterFixture.TIMEOUT);
        submitChange(OperationType.CREATE_NAMESPACE, "30d", "1GiB");
        browser.clickElement(CONFIRM);
        browser.waitForText(RESULT, "another one now has its name");
        assertThat(getNamespace().closed()).isFalse();
    }

    @Test
    void editsOnlyTheStateThatItHasShown() {
        putBlobs();
        browser.clickElement(ROW + " [data-edit-namespace]");
        replaceField("quota", "10");
        replaceField("retention", "60d");
        browser.waitForText(
                RESULT, "ends no stored blob", "quota of 1 GiB with 10.", "30d with 60d", "will be refused");

        submitChange(OperationType.UPDATE_NAMESPACE, "10d", "2GiB");
        browser.clickElement(CONFIRM);
        browser.waitForText(RESULT, "confirm again", "quota of 2 GiB", "cancels the pending retention of 10d");
        assertThat(getNamespace().quotaBytes()).isEqualTo(2L << 30);

        submitChange(OperationType.UPDATE_NAMESPACE, "none", null);
        browser.clickElement(CONFIRM);
        browser.waitForText(RESULT, "confirm again", "The retention becomes 60d", "Each blob then ends", "Git LFS");
        assertThat(getNamespace().operations()).isEmpty();

        sendBeforeNextSubmission("{type: 'update_namespace', namespace: '%s', quota: '3GiB'}".formatted(NAME));
        browser.clickElement(CONFIRM);
        browser.waitForText(RESULT, "confirm again", "quota of 3 GiB");

        sendBeforeNextSubmission("{type: 'create_namespace', namespace: 'other'}");
        browser.clickElement(CONFIRM);
        browser.waitForCount("dialog[open]", 0);
        browser.waitForCount("[data-namespace=other]", 1);
        browser.waitForText(ROW, "Retention of 60d");
        assertThat(getNamespace().quotaBytes()).isEqualTo(10);
        browser.clickElement(ROW + " [data-edit-namespace]");
        browser.waitForText("#action-description", "A retention of 60d is pending");
    }

    @Test
    void showsNoOldLimitsInAnOutageAndRepeatsAFailedDryRun() {
        browser.clickElement(ROW + " [data-edit-namespace]");
        cluster.killProcess("ledger-1");
        browser.waitForText(ROW + " [data-label=Quota]", "Unknown");
        browser.waitForText(ROW + " [data-label=Retention]", "Unknown");
        replaceField("retention", "none");
        browser.waitForText(RESULT, "The dry run failed");

        cluster.restartProcesses("ledger-1");
        browser.waitForText(ROW + " [data-label=Retention]", "30d");
        browser.clickElement(CONFIRM);
        browser.waitForText(RESULT, "30d with none");
        assertThat(getNamespace().retention()).isEqualTo("30d");
        browser.clickElement(CONFIRM);
        browser.waitForText(ROW + " [data-label=Retention]", "Permanent");

        submitChange(OperationType.DELETE_NAMESPACE, null, null);
        browser.waitForText(ROW + " [data-label=Retention]", "Until its deletion");
    }

    /** Submits {@code request}, a JavaScript object, between the page's last dry run and its next submission. */
    private void sendBeforeNextSubmission(String request) {
        browser.evaluateExpression("""
                ((originalFetch) => window.fetch = async (url, options) => {
                  if (options.headers['Idempotency-Key']) {
                    window.fetch = originalFetch;
                    const headers = { Authorization: options.headers.Authorization };
                    await originalFetch(url, { method: 'POST', headers, body: JSON.stringify(%s) });
                  }
                  return originalFetch(url, options);
                })(window.fetch.bind(window)) !== null""".formatted(request));
    }

    private void replaceField(String key, String value) {
        browser.typeText("[data-field=%s]".formatted(key), Keys.chord(Keys.CONTROL, "a") + value);
    }

    private void submitChange(OperationType type, @Nullable String retention, @Nullable String quota) {
        fixture.getAdminClient().submitOperation(OperationRequest.ofNamespace(type, NAME, null, retention, quota));
    }

    private NamespaceStatus getNamespace() {
        return Objects.requireNonNull(fixture.getAdminClient().listNamespaces().findNamespace(NAME));
    }

    private void putBlobs() {
        IntStream.range(0, 20)
                .forEach(index -> fixture.getClient()
                        .withNamespace(NAME)
                        .put(("blob " + index).getBytes(StandardCharsets.UTF_8)));
        waitForBlobCount(20);
    }

    private void waitForBlobCount(long expectedCount) {
        fixture.getAdminClient().waitUntil(expectedCount + " blobs", ClusterFixture.TIMEOUT, () -> {
            NamespaceList list = fixture.getAdminClient().listNamespaces();
            NamespaceStatus namespace = Objects.requireNonNull(list.findNamespace(NAME));
            return list.usage() == NamespaceList.Usage.COMPLETE && Objects.equals(namespace.blobCount(), expectedCount);
        });
    }
}
