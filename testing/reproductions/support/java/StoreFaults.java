import io.epochstore.core.*;
import io.epochstore.core.disk.*;
import io.epochstore.net.NettyEventLoop;
import io.epochstore.store.*;
import io.epochstore.store.disk.LocalDisk;
import java.io.IOException;
import java.lang.reflect.*;
import java.nio.file.*;
import java.util.*;
import java.util.concurrent.*;
import java.util.function.Consumer;

/** Runs the production store on a local directory whose read and open calls fail on request. */
public class StoreFaults {
    static volatile boolean failsReads, failsOpens;
    static NettyEventLoop loop = new NettyEventLoop("loop", Throwable::printStackTrace);
    static StoreOptions options = StoreOptions.createDefault(new UUID(1, 1), "node");

    static <T> T callOnLoop(Consumer<Consumer<T>> call) throws Exception {
        var future = new CompletableFuture<T>();
        loop.execute(() -> call.accept(future::complete));
        return future.get(20, TimeUnit.SECONDS);
    }

    static <T> T wrapWithFaults(Class<T> type, T target) {
        return type.cast(Proxy.newProxyInstance(
                type.getClassLoader(), new Class<?>[] {type}, (_, method, arguments) -> {
                    String name = method.getName();
                    if (failsReads && name.equals("tryReadCached")) return false;
                    if (failsReads && name.startsWith("read") || failsOpens && name.equals("openFile"))
                        throw new IOException("injected EIO");
                    try {
                        Object result = method.invoke(target, arguments);
                        return result instanceof DiskFile file ? wrapWithFaults(DiskFile.class, file) : result;
                    } catch (InvocationTargetException e) {
                        throw e.getCause();
                    }
                }));
    }

    static SegmentStore openStore(Disk disk, long incarnation) throws Exception {
        var store = SegmentStore.open(disk, loop, StoreExecutors.of(ForkJoinPool.commonPool()), options);
        callOnLoop(done -> {
            store.activate(incarnation, 4);
            done.accept(1);
        });
        return store;
    }

    static void closeStore(SegmentStore store) throws Exception {
        callOnLoop(done -> store.close(() -> done.accept(1)));
    }

    static void printState(String label, SegmentStore store, Digest digest) throws Exception {
        ReadResult result = callOnLoop(done -> store.readBlob(digest, 0, 4096, done));
        System.out.println(label + ": read=" + result + " state="
                + callOnLoop(done -> done.accept(store.getCopyState(digest) + " " + store.getStatus())));
    }

    public static void main(String[] arguments) throws Exception {
        byte[] content = new byte[4096];
        Digest digest = Digest.compute(content);
        for (String mode : List.of("read", "open")) {
            Disk disk =
                    wrapWithFaults(Disk.class, LocalDisk.open(Files.createTempDirectory(Path.of(arguments[0]), mode)));
            var first = openStore(disk, 1);
            StoreFaults.<WriteResult>callOnLoop(done -> first.appendBlob(digest, new Payload(content), done));
            failsReads = mode.equals("read");
            failsOpens = mode.equals("open");
            printState(mode + " fails", first, digest);
            failsReads = false;
            loop.execute(() -> first.setScrubRate(1 << 30));
            Thread.sleep(6000);
            printState(
                    mode.equals("read") ? "  fault removed, 2 scrub passes" : "  fault persists, after scrub",
                    first,
                    digest);
            if (mode.equals("open")) {
                System.out.println("  second PUT="
                        + StoreFaults.<WriteResult>callOnLoop(
                                done -> first.appendBlob(digest, new Payload(content), done)));
                printState("  after second PUT", first, digest);
            } else {
                closeStore(first);
                printState("  after restart", openStore(disk, 2), digest);
            }
        }
        System.exit(0);
    }
}
