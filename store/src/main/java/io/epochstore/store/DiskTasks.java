package io.epochstore.store;

import io.epochstore.core.disk.DiskFile;
import io.epochstore.core.disk.DiskFullException;
import io.epochstore.core.runtime.EventLoop;
import java.io.IOException;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs blocking disk calls off the loop, delivers their results on it, and tracks the disk's health. */
final class DiskTasks {
    private static final Logger LOG = LoggerFactory.getLogger(DiskTasks.class);

    interface Task<T> {
        T run() throws IOException;
    }

    interface Action {
        void run() throws IOException;
    }

    private final EventLoop loop;
    private final Runnable diskFullHandler;
    private final UploadScheduler uploadScheduler;
    /** The submission times of the timed writes in progress, oldest first. */
    private final Map<Object, Long> writeStartNanos = new LinkedHashMap<>();

    private int runningCount;
    private boolean hasFailed;
    private boolean isClosing;
    private Runnable idleHandler = () -> {};

    DiskTasks(EventLoop loop, Runnable diskFullHandler) {
        this.loop = loop;
        this.diskFullHandler = diskFullHandler;
        uploadScheduler = new UploadScheduler(loop);
    }

    UploadScheduler getUploadScheduler() {
        return uploadScheduler;
    }

    /** Runs a task whose failure says nothing about the disk's ability to store. */
    <T> void submit(Executor executor, Task<T> task, Consumer<T> onSuccess, Consumer<IOException> onFailure) {
        runningCount++;
        executor.execute(() -> {
            Runnable completion = runTask(task, onSuccess, onFailure);
            loop.execute(() -> {
                runningCount--;
                completion.run();
                if (runningCount == 0) {
                    idleHandler.run();
                }
            });
        });
    }

    /** Runs a task that handles its own I/O errors. */
    <T> void submit(Executor executor, Supplier<T> task, Consumer<T> callback) {
        submit(executor, task::get, callback, _ -> {});
    }

    /** Runs a modification. Any failure other than a full disk fails the store. */
    void submitWrite(Executor executor, Action action, Consumer<WriteResult> callback) {
        Task<WriteResult> task = () -> {
            action.run();
            return WriteResult.OK;
        };
        submit(executor, task, callback, failure -> callback.accept(recordWriteFailure(failure)));
    }

    /** As {@link #submitWrite}, for a write that clients wait for. Its duration counts as a stall. */
    void submitTimedWrite(Executor executor, Action action, Consumer<WriteResult> callback) {
        Object key = new Object();
        writeStartNanos.put(key, loop.readNanos());
        submitWrite(executor, action, result -> {
            writeStartNanos.remove(key);
            callback.accept(result);
        });
    }

    void closeFile(Executor executor, DiskFile file) {
        submitWrite(executor, file::close, _ -> {});
    }

    WriteResult recordWriteFailure(IOException failure) {
        if (failure instanceof DiskFullException) {
            diskFullHandler.run();
            return WriteResult.NO_SPACE;
        }
        if (!hasFailed) {
            LOG.error("the disk has failed; the store accepts no write until it is opened again", failure);
            hasFailed = true;
        }
        return WriteResult.DISK_ERROR;
    }

    long getStallNanos() {
        return writeStartNanos.isEmpty()
                ? 0
                : loop.readNanos() - writeStartNanos.values().iterator().next();
    }

    boolean hasFailed() {
        return hasFailed;
    }

    boolean isClosing() {
        return isClosing;
    }

    /** Returns why no new write may begin, or OK. */
    WriteResult checkWritable() {
        if (hasFailed) {
            return WriteResult.DISK_ERROR;
        }
        return isClosing ? WriteResult.UNAVAILABLE : WriteResult.OK;
    }

    /** Refuses new work, and runs {@code callback} once no task is in progress. */
    void drain(Runnable callback) {
        isClosing = true;
        idleHandler = () -> {
            idleHandler = () -> {};
            callback.run();
        };
        if (runningCount == 0) {
            idleHandler.run();
        }
    }

    private static <T> Runnable runTask(Task<T> task, Consumer<T> onSuccess, Consumer<IOException> onFailure) {
        try {
            T result = task.run();
            return () -> onSuccess.accept(result);
        } catch (IOException e) {
            return () -> onFailure.accept(e);
        } catch (RuntimeException | Error e) {
            return () -> {
                throw e;
            };
        }
    }
}
