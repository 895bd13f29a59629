package io.epochstore.client.tree;

import io.epochstore.client.EpochstoreClient;
import io.epochstore.client.TemporaryFiles;
import io.epochstore.client.tree.RestorePlan.Deletion;
import io.epochstore.client.tree.RestorePlan.DirectoryPlan;
import io.epochstore.client.tree.RestorePlan.Step;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** Carries out a {@link RestorePlan}. One thread walks it and creates the directories, and the files are written in parallel. */
final class TreeRestore implements AutoCloseable {
    static final int MAX_CONCURRENT_FILES = 128;

    private final EpochstoreClient client;
    private final @Nullable BlobCache cache;
    private final ProgressTracker progress;
    private final RetryPolicy retries;
    private final FailureTracker failures;
    private final TaskGroup tasks;
    private final LongAdder downloadedFileCount = new LongAdder();
    private final LongAdder downloadedBytes = new LongAdder();

    /** The files whose blobs another task or process was downloading. Going on without them divides a tree among concurrent jobs. */
    private final Queue<TaskGroup.Task> deferredTasks = new ConcurrentLinkedQueue<>();

    TreeRestore(
            DirectoryReader reader,
            int maxFileCount,
            ProgressTracker progress,
            BiConsumer<String, Exception> failureListener) {
        client = reader.client();
        cache = reader.cache();
        retries = reader.retries();
        this.progress = progress;
        failures = new FailureTracker(retries, failureListener);
        tasks = new TaskGroup(maxFileCount);
    }

    /** Throws unless the cache or the cluster has every blob of {@code plan}, with the size that the tree records. */
    void checkBlobs(RestorePlan plan) throws IOException {
        plan.visitFilesToWrite((file, path) -> tasks.submitTask(() -> {
            if (cache == null || !cache.hasBlob(file.digest(), file.size())) {
                new FileDownload(client, retries, file, path, _ -> {}).checkBlob();
            }
        }));
        tasks.awaitTasks();
    }

    /** Returns once the directory equals the tree, or throws the first failure once it has written all other files. */
    void applyPlan(RestorePlan plan) throws IOException {
        deleteEntries(plan.getRoot(), plan.getRootPath());
        tasks.awaitTasks();
        writeEntries(plan.getRoot(), OutputDirectory.openRoot(plan.getRootPath()));
        tasks.awaitTasks();
        for (TaskGroup.Task task : deferredTasks) {
            tasks.submitTask(task);
        }
        tasks.awaitTasks();
        failures.throwFirstFailure();
    }

    RestoreResult createResult(TreeEntry.DirectoryId rootId) {
        return new RestoreResult(
                new TreeResult(rootId.digest(), rootId.size(), progress.getProgress()),
                downloadedFileCount.sum(),
                downloadedBytes.sum());
    }

    @Override
    public void close() {
        retries.stopRetries();
        tasks.close();
    }

    private void deleteEntries(DirectoryPlan plan, Path path) throws IOException {
        for (Deletion deletion : plan.deletions()) {
            tasks.submitTask(() -> OutputDirectory.deleteEntry(path.resolve(deletion.name())));
        }
        plan.temporaryNames().forEach(name -> TemporaryFiles.deleteIfAbandoned(path.resolve(name)));
        for (Step step : plan.steps()) {
            if (step.children != null && step.children.exists()) {
                deleteEntries(step.children, OutputDirectory.resolveName(path, step.entry.name()));
            }
        }
    }

    private void writeEntries(DirectoryPlan plan, OutputDirectory output) throws IOException {
        for (Step step : plan.steps()) {
            if (step.children != null) {
                OutputDirectory subdirectory = openSubdirectory(output, step.entry.name());
                if (subdirectory != null) {
                    writeEntries(step.children, subdirectory);
                }
            } else if (step.action != null && step.entry instanceof TreeEntry.File file) {
                tasks.submitTask(createFileTask(file, output, /* shouldWait= */ false));
            } else if (step.action != null && step.entry instanceof TreeEntry.Link link) {
                tasks.submitTask(
                        () -> failures.runTask(output.resolveName(link.name()), () -> output.replaceLink(link)));
            }
        }
    }

    /** Returns null after a failure. */
    private @Nullable OutputDirectory openSubdirectory(OutputDirectory parent, String name) throws IOException {
        try {
            return parent.openSubdirectory(name);
        } catch (IOException e) {
            failures.recordFailure(parent.resolveName(name), e);
            return null;
        }
    }

    private TaskGroup.Task createFileTask(TreeEntry.File file, OutputDirectory output, boolean shouldWait) {
        return () -> failures.runTask(output.resolveName(file.name()), () -> restoreFile(file, output, shouldWait));
    }

    private void restoreFile(TreeEntry.File file, OutputDirectory output, boolean shouldWait) throws IOException {
        FileDownload download =
                new FileDownload(client, retries, file, output.resolveName(file.name()), progress::addBytes);
        ContentWriter writer = channel -> {
            download.downloadContent(channel);
            if (!file.isEmptyBlob()) {
                downloadedFileCount.increment();
                downloadedBytes.add(download.getReportedBytes());
            }
        };
        BlobCache.Outcome outcome = BlobCache.Outcome.UNCACHED;
        if (cache != null && file.size() > 0) {
            outcome = cache.useBlob(
                    file.digest(), file.size(), shouldWait, writer, channel -> output.copyFile(file, channel));
        }
        if (outcome == BlobCache.Outcome.BUSY) {
            deferredTasks.add(createFileTask(file, output, /* shouldWait= */ true));
            return;
        }
        if (outcome == BlobCache.Outcome.UNCACHED) {
            output.replaceFile(file, writer);
        }
        progress.addFile(Math.max(file.size() - download.getReportedBytes(), 0), false);
    }
}
