package io.epochstore.cli.admin;

import io.epochstore.admin.client.AdminClient;
import io.epochstore.admin.client.OperationStatus;
import io.epochstore.cli.common.CommandException;
import io.epochstore.cli.common.ExitCode;
import io.epochstore.cli.common.Output;
import io.epochstore.cli.common.ProgressBar;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicReference;
import picocli.CommandLine.Option;
import tools.jackson.databind.JsonNode;

/** Waits for operations and shows their progress. Neither a timeout nor Ctrl-C affects the operation. */
final class OperationWaiter {
    /** Long enough to mean "no timeout". */
    private static final Duration MAX_TIMEOUT = Duration.ofDays(3650);

    @Option(
            names = "--timeout",
            paramLabel = "DURATION",
            description = "Stop waiting after this time, such as 10m, with exit code 5. The operation continues.")
    Duration timeout = MAX_TIMEOUT;

    /** Returns the operation's final document once it is done, or throws if it ends in any other way. */
    JsonNode waitUntilDone(AdminClient client, String id) {
        AtomicReference<String> shownBlockers = new AtomicReference<>("");
        OperationStatus result;
        try (ProgressBar bar = new ProgressBar()) {
            result = client.waitForOperation(id, timeout, operation -> {
                JsonNode document = operation.document();
                String blockers =
                        document.path("blockers").findValuesAsString("code").toString();
                if (operation.state() == OperationStatus.State.BLOCKED
                        && !blockers.equals(shownBlockers.getAndSet(blockers))) {
                    bar.clearLine();
                    Output.printProgress(OperationText.formatSummary(document));
                }
                bar.showProgress(
                        OperationText.computeFraction(document), () -> OperationText.formatRemainingWork(document));
            });
        }
        if (result.state() != OperationStatus.State.DONE) {
            throw new CommandException(
                    result.state() == OperationStatus.State.REFUSED ? ExitCode.UNSAFE : ExitCode.ERROR,
                    OperationText.formatSummary(result.document()),
                    result.document());
        }
        return result.document();
    }
}
