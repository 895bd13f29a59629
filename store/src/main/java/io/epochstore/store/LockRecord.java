package io.epochstore.store;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.util.concurrent.Executor;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The line in the lock file by which a process proves that an incarnation has ended (P1): that incarnation held the very
 * lock that this process holds. A missing record only costs a wait, so it is not synced, and its failures are tolerated.
 */
final class LockRecord {
    private static final Logger LOG = LoggerFactory.getLogger(LockRecord.class);

    private final StoreContext context;
    private final Executor writer;
    private final String prefix;
    private long incarnation;

    /** Reads the lock file. Blocks. */
    LockRecord(StoreContext context) {
        this.context = context;
        writer = new SerialExecutor(context.executors().background());
        prefix = context.disk().getLockId() + " incarnation=";
        try {
            Matcher matcher = Pattern.compile(Pattern.quote(prefix) + "([0-9]{1,18})\n")
                    .matcher(new String(context.disk().loadLockRecord(), UTF_8));
            incarnation = matcher.matches() ? Long.parseLong(matcher.group(1)) : 0;
        } catch (IOException e) {
            LOG.warn("cannot read the lock file of {}: {}", context.disk(), e.toString());
        }
    }

    long getIncarnation() {
        return incarnation;
    }

    void saveIncarnation(long newIncarnation) {
        incarnation = newIncarnation;
        byte[] record = (prefix + newIncarnation + "\n").getBytes(UTF_8);
        DiskTasks.Task<byte[]> task = () -> {
            context.disk().saveLockRecord(record);
            return record;
        };
        context.tasks()
                .submit(
                        writer,
                        task,
                        _ -> {},
                        failure ->
                                LOG.warn("cannot write the lock file of {}: {}", context.disk(), failure.toString()));
    }
}
