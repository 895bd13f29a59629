package io.epochstore.cli.admin;

import static io.epochstore.cli.common.Formats.formatBytes;
import static io.epochstore.cli.common.Formats.formatCount;

import io.epochstore.admin.api.NamespaceList;
import io.epochstore.admin.api.NamespaceStatus;
import io.epochstore.admin.api.OperationStatus;
import io.epochstore.cli.common.Formats;
import io.epochstore.cli.common.Table;
import io.epochstore.core.map.OperationType;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Namespaces, their operations and purges as text. */
final class NamespaceText {
    private static final String UNKNOWN = "unknown";

    private NamespaceText() {}

    static String formatNamespaces(NamespaceList list) {
        Table table = new Table("NAME", "ID", "STATE", "BLOBS", "SIZE", "QUOTA", "RETENTION");
        StringBuilder operations = new StringBuilder();
        for (NamespaceStatus namespace : list.namespaces()) {
            Long quotaBytes = namespace.quotaBytes();
            table.addRow(
                    namespace.name(),
                    namespace.id(),
                    namespace.closed() ? "closed" : namespace.overQuota() ? "over quota" : "open",
                    formatBlobCount(namespace.blobCount()),
                    formatSize(namespace.byteCount()),
                    quotaBytes == null ? null : formatBytes(quotaBytes),
                    namespace.retention());
            namespace
                    .operations()
                    .forEach(operation -> operations.append('\n').append(OperationText.formatSummary(operation)));
        }
        for (NamespaceList.Unknown lost : list.unknownNamespaces()) {
            table.addRow(
                    null,
                    lost.id(),
                    UNKNOWN,
                    formatBlobCount(lost.blobCount()),
                    formatSize(lost.byteCount()),
                    null,
                    null);
        }
        return table.formatRows() + formatNotes(list) + (operations.isEmpty() ? "" : "\n" + operations);
    }

    static String formatGenerations(NamespaceList list) {
        Table table = new Table("NAME", "GENERATION", "BLOBS", "SIZE");
        for (NamespaceStatus namespace : list.namespaces()) {
            for (NamespaceStatus.Generation generation : namespace.generations()) {
                table.addRow(
                        namespace.name(),
                        generation.generation()
                                + (generation.generation() == namespace.openGeneration() ? " (open)" : ""),
                        formatCount(generation.blobCount()),
                        formatBytes(generation.byteCount()));
            }
        }
        return table.formatRows() + formatNotes(list);
    }

    private static String formatNotes(NamespaceList list) {
        String usageNote = switch (list.usage()) {
            case COMPLETE -> "";
            case UNKNOWN -> "\nThe usage is unknown, since no holder of some partitions has reported.";
            case null, default ->
                "\nThe usage is an estimate, since some partitions have more or fewer than 3 reported copies.";
        };
        return usageNote + (list.deletionPaused() ? "\nNothing expires or is deleted while deletion_paused=1." : "");
    }

    /** Whether the operation has yet to end blobs, or to shorten their retention. */
    static boolean endsBlobs(OperationStatus operation) {
        OperationType type = operation.type();
        return !operation.isFinished() && type != null && (type.hasUndoPeriod() || type == OperationType.PURGE);
    }

    /** Returns the response to a request or to its dry run. */
    static String formatResult(OperationStatus operation) {
        if (operation.id() == 0) {
            return "dry run: %s would be accepted%s"
                    .formatted(
                            OperationText.formatRequest(operation),
                            endsBlobs(operation) ? ". It " + formatConsequence(operation) : "");
        }
        String summary = OperationText.formatSummary(operation);
        return endsBlobs(operation) && operation.type() != OperationType.PURGE
                ? "%s\nTo undo it until then: epochstore operation cancel %d".formatted(summary, operation.id())
                : summary;
    }

    /** Returns a sentence without its subject, for an operation that {@link #endsBlobs}. */
    static String formatConsequence(OperationStatus operation) {
        OperationStatus.Effect effect = Objects.requireNonNullElse(operation.effect(), OperationStatus.Effect.NONE);
        Long blobCount = effect.blobCount();
        String blobs = blobCount == null
                ? "an unknown number of blobs"
                : "%s%s blob%s (%s)"
                        .formatted(
                                effect.estimated() ? "about " : "",
                                formatCount(blobCount),
                                blobCount == 1 ? "" : "s",
                                formatSize(effect.byteCount()));
        Long secondsLeft = operation.estimatedSecondsLeft();
        String time =
                secondsLeft == null ? "once deletion_paused is 0" : "in about " + Formats.formatSeconds(secondsLeft);
        String sharing = " Blobs that another namespace has stay there.";
        return switch (operation.type()) {
            case PURGE ->
                "removes %s from all namespaces at once, and refuses these digests for good. It cannot be undone.%s"
                        .formatted(blobs, formatDigestLines(operation));
            case DELETE_NAMESPACE ->
                "closes namespace %s at once, and ends all that it has, %s, %s.%s"
                        .formatted(effect.namespace(), blobs, time, sharing);
            case SWEEP ->
                "ends %s of namespace %s %s: those that are not written or renewed in generation %d or later, including Git LFS objects.%s"
                        .formatted(blobs, effect.namespace(), time, effect.generation(), sharing);
            case null, default ->
                "shortens the retention of namespace %s to %s %s. It has %s, each of which then ends unless it is written or renewed that often. Git LFS renews no object, so all of its objects end."
                        .formatted(effect.namespace(), effect.retention(), time, blobs);
        };
    }

    private static String formatDigestLines(OperationStatus operation) {
        StringBuilder lines = new StringBuilder();
        operation.digests().forEach(digest -> lines.append("\n  ").append(digest));
        return lines.toString();
    }

    private static String formatBlobCount(@Nullable Long count) {
        return count == null ? UNKNOWN : formatCount(count);
    }

    private static String formatSize(@Nullable Long byteCount) {
        return byteCount == null ? UNKNOWN : formatBytes(byteCount);
    }
}
