package io.epochstore.cli.admin;

import io.epochstore.admin.api.AdminRoute;
import io.epochstore.admin.api.OperationRequest;
import io.epochstore.admin.api.OperationStatus;
import io.epochstore.admin.client.AdminClient;
import io.epochstore.admin.client.AdminException;
import io.epochstore.admin.client.AdminResponse;
import io.epochstore.cli.common.CommandException;
import io.epochstore.cli.common.Connection;
import io.epochstore.cli.common.ExitCode;
import io.epochstore.cli.common.Output;
import io.epochstore.core.map.OperationType;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Submits an operation on a namespace, or a purge. Before one that ends blobs, it says which, and asks on a terminal. */
final class RetentionSubmitter {
    /** A repair makes several epochs a second. */
    private static final int MAX_EPOCH_MISMATCH_COUNT = 100;

    private final BufferedReader input = new BufferedReader(new InputStreamReader(System.in, StandardCharsets.UTF_8));

    @Mixin
    final OperationWaiter waiter = new OperationWaiter();

    @Option(
            names = "--dry-run",
            description = "Check the request, and count the blobs that it would end. Change nothing.")
    boolean isDryRun;

    @Option(
            names = {"-y", "--yes"},
            description = "Do not ask for confirmation on a terminal.")
    boolean isConfirmed;

    @Option(
            names = "--wait",
            negatable = true,
            description = "Wait until the operation is done. That is the default, unless it has an undo period.")
    @Nullable
    Boolean shouldWait;

    @Mixin
    final ChangeOptions change = new ChangeOptions();

    AdminResponse<OperationStatus> submitRequest(Connection connection, OperationRequest request) {
        return connection.callAdmin(client -> {
            if (!isDryRun
                    && !isConfirmed
                    && request.namespace() != null
                    && change.expectedEpoch == null
                    && isInputTerminal()) {
                return awaitResult(client, submitAsConfirmed(client, change.completeRequest(request, false)));
            }
            AdminResponse<OperationStatus> preview =
                    client.sendRequest(AdminRoute.SUBMIT_OPERATION, change.completeRequest(request, true));
            if (isDryRun) {
                return preview;
            }
            if (NamespaceText.endsBlobs(preview.value())) {
                Output.printProgress("This " + NamespaceText.formatConsequence(preview.value()));
                confirmOnTerminal();
            }
            return awaitResult(
                    client, client.sendRequest(AdminRoute.SUBMIT_OPERATION, change.completeRequest(request, false)));
        });
    }

    /** Submits at the epoch of a new preview, and asks again if the confirmed one does not cover that. */
    private AdminResponse<OperationStatus> submitAsConfirmed(AdminClient client, OperationRequest request) {
        NamespacePreview confirmed = null;
        int mismatchCount = 0;
        while (true) {
            try {
                NamespacePreview preview = NamespacePreview.fetchPreview(client, request);
                if (confirmed == null
                        ? !NamespaceText.endsBlobs(preview.operation())
                        : preview.isCoveredBy(confirmed)) {
                    return client.sendRequest(
                            AdminRoute.SUBMIT_OPERATION, request.withOptions(request.reason(), false, preview.epoch()));
                }
                if (confirmed != null) {
                    Output.printProgress(
                            "The namespace has changed since that question; `epochstore namespace list` shows it.");
                }
                Output.printProgress(
                        NamespaceText.endsBlobs(preview.operation())
                                ? "This " + NamespaceText.formatConsequence(preview.operation())
                                : "This now ends no blob.");
                confirmOnTerminal();
                confirmed = preview;
                mismatchCount = 0;
            } catch (AdminException e) {
                if (!e.getCode().equals("EPOCH_MISMATCH") || ++mismatchCount == MAX_EPOCH_MISMATCH_COUNT) {
                    throw e;
                }
            }
        }
    }

    private AdminResponse<OperationStatus> awaitResult(AdminClient client, AdminResponse<OperationStatus> response) {
        OperationStatus operation = response.value();
        OperationType type = Objects.requireNonNull(operation.type());
        if (operation.isFinished() || !Objects.requireNonNullElse(shouldWait, !type.hasUndoPeriod())) {
            return response;
        }
        Output.printProgress(OperationText.formatTitle(operation) + ": accepted; Ctrl-C ends only the wait");
        return waiter.waitUntilDone(client, operation.id());
    }

    private void confirmOnTerminal() {
        if (isConfirmed || !isInputTerminal()) {
            return;
        }
        System.err.print("Continue? [y/N] ");
        String answer;
        try {
            answer = input.readLine();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        if (answer == null || !answer.strip().matches("(?i)y|yes")) {
            throw new CommandException(ExitCode.ERROR, "NOT_CONFIRMED", "not confirmed; nothing has changed");
        }
    }

    /** {@link System#console} would miss the terminal of a command whose output goes to a pipe or file. */
    private static boolean isInputTerminal() {
        try {
            return Path.of("/dev/stdin").toRealPath().toString().matches("/dev/(pts/|tty|console).*");
        } catch (IOException _) {
            return false; // A pipe or socket has no path.
        }
    }
}
