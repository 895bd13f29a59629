package io.epochstore.cli.admin;

import static io.epochstore.cli.common.Formats.formatBytes;
import static io.epochstore.cli.common.Formats.formatNames;
import static io.epochstore.cli.common.Formats.formatText;

import io.epochstore.admin.api.OperationBlocker;
import io.epochstore.admin.api.OperationStatus;
import io.epochstore.cli.common.Formats;
import io.epochstore.cli.common.ProgressBar;
import java.util.List;

/** An operation as text. */
public final class OperationText {
    private OperationText() {}

    /** Returns one indented line for each blocker, each after a line break. */
    public static String formatBlockers(List<OperationBlocker> blockers) {
        StringBuilder text = new StringBuilder();
        for (OperationBlocker blocker : blockers) {
            text.append("\n  %s: %s".formatted(formatText(blocker.code()), formatText(blocker.message())));
            text.append(formatList("nodes", blocker.nodes()))
                    .append(formatList("partitions", blocker.partitions()))
                    .append(formatList("digests", blocker.digests()));
        }
        return text.toString();
    }

    private static String formatList(String label, List<?> values) {
        return values.isEmpty() ? "" : "\n    %s: %s".formatted(label, formatNames(values));
    }

    /** Returns, for example, {@code operation 7 (drain node-1, node-2)}. */
    static String formatTitle(OperationStatus operation) {
        return "operation %s (%s)".formatted(operation.id(), formatRequest(operation));
    }

    static String formatRequest(OperationStatus operation) {
        return (formatText(operation.typeName()) + " " + formatSubject(operation)).strip();
    }

    /** Returns the operation's nodes, its namespace, or the number of digests that it purges. */
    static String formatSubject(OperationStatus operation) {
        OperationStatus.Effect effect = operation.effect();
        if (effect == null) {
            return formatNames(operation.nodes());
        }
        int digestCount = operation.digests().size();
        return effect.namespace() != null
                ? formatText(effect.namespace())
                : digestCount + (digestCount == 1 ? " digest" : " digests");
    }

    /** Returns the completed part, from 0 to 1, by bytes, or by partitions if there are no bytes to copy. */
    static double computeFraction(OperationStatus operation) {
        long bytesTotal = operation.bytesTotal();
        return bytesTotal > 0
                ? 1 - (double) operation.bytesLeft() / bytesTotal
                : 1 - (double) operation.partitionsLeft() / Math.max(1, operation.affectedPartitions());
    }

    static String formatRemainingWork(OperationStatus operation) {
        Long secondsLeft = operation.estimatedSecondsLeft();
        if (operation.effect() != null) {
            return secondsLeft == null ? "" : "about %s left".formatted(Formats.formatSeconds(secondsLeft));
        }
        return "%s in %d partitions left, %s/s%s"
                .formatted(
                        formatBytes(operation.bytesLeft()),
                        operation.partitionsLeft(),
                        formatBytes(operation.bytesPerSecond()),
                        secondsLeft != null ? ", about " + Formats.formatSeconds(secondsLeft) : "");
    }

    /** Returns the title and state, and for an active operation its progress and blockers. */
    static String formatSummary(OperationStatus operation) {
        String state = formatText(operation.stateName());
        String progress = "";
        if (!operation.isFinished() && operation.effect() == null) {
            progress = " %s %s"
                    .formatted(ProgressBar.formatBar(computeFraction(operation)), formatRemainingWork(operation));
        } else if (!operation.isFinished() && operation.estimatedSecondsLeft() != null) {
            progress = ", " + formatRemainingWork(operation);
        }
        String changes = operation.relabel() == null ? "" : RelabelText.formatChanges(operation.relabel());
        return "%s: %s%s%s%s"
                .formatted(formatTitle(operation), state, progress, changes, formatBlockers(operation.blockers()));
    }
}
