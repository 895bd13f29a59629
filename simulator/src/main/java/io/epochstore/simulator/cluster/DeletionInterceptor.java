package io.epochstore.simulator.cluster;

import io.epochstore.core.Digest;
import io.epochstore.store.BlobStore;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.lang.reflect.Proxy;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Forwards a node's calls to its store, and tells the listeners of those that delete copies. */
record DeletionInterceptor(Cluster cluster, StorageMachine machine, BlobStore store) implements InvocationHandler {
    BlobStore createProxy() {
        return (BlobStore)
                Proxy.newProxyInstance(BlobStore.class.getClassLoader(), new Class<?>[] {BlobStore.class}, this);
    }

    @Override
    public @Nullable Object invoke(Object proxy, Method method, Object[] arguments) throws Throwable {
        Runnable notification = switch (method.getName()) {
            case "releasePartition" -> prepareRelease((int) arguments[0]);
            case "discardDamagedCopy" -> prepareDiscard((Digest) arguments[0]);
            default -> () -> {};
        };
        try {
            Object result = method.invoke(store, arguments);
            notification.run();
            return result;
        } catch (InvocationTargetException e) {
            throw e.getCause();
        }
    }

    private Runnable prepareRelease(int partition) {
        List<Digest> digests = machine.getDirectory().listIndexedDigests().stream()
                .filter(digest -> cluster.getMap().getPartition(digest) == partition)
                .toList();
        cluster.environment.trace(
                () -> "%s releases partition=%d, blobCount=%d".formatted(machine, partition, digests.size()));
        return () -> cluster.notifyListeners(listener -> listener.observeRelease(machine, partition, digests));
    }

    private Runnable prepareDiscard(Digest digest) {
        boolean wasHeld = machine.holdsCopy(digest);
        return () -> {
            if (wasHeld && !machine.holdsCopy(digest)) {
                cluster.environment.trace(() -> "%s discards %s".formatted(machine, digest));
                cluster.notifyListeners(listener -> listener.observeDiscard(machine, digest));
            }
        };
    }
}
