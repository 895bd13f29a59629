package io.epochstore.net;

import io.netty.util.NetUtil;
import java.net.InetAddress;
import java.net.UnknownHostException;
import java.security.Security;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The last known address of each host name. Using an entry refreshes it in the background, and a failed lookup keeps it. So
 * only a name's first use waits for DNS. A stale address is harmless, since servers check the cluster ID and their name.
 * Thread-safe. See {@code journal/host-names.md}.
 */
public final class HostResolver {
    private static final Logger LOG = LoggerFactory.getLogger(HostResolver.class);
    static final long REFRESH_INTERVAL_SECONDS = 1;
    private static final int THREAD_COUNT = 8;

    /** One for all loops, so that each can reach, during an outage, the hosts that any of them has resolved. */
    static final HostResolver SHARED = new HostResolver(InetAddress::getByName);

    /** A blocking query. */
    interface Lookup {
        InetAddress lookUpHost(String host) throws UnknownHostException;
    }

    private final Lookup lookup;
    private final Map<String, Entry> entriesByHost = new ConcurrentHashMap<>();

    // Separate, so that refreshes that hang cannot delay a lookup that a caller awaits.
    private final Executor awaitedLookups =
            NettyEventLoop.createPool(NettyEventLoop.createThreadFactory("resolver"), THREAD_COUNT);
    private final Executor backgroundLookups =
            NettyEventLoop.createPool(NettyEventLoop.createThreadFactory("resolver-refresh"), THREAD_COUNT);

    HostResolver(Lookup lookup) {
        this.lookup = lookup;
    }

    /**
     * Shortens the JVM's own cache, which by default hides a new address for 30 s and the end of an outage for 10 s. A server
     * calls this before its first lookup. The client library does not, since the setting applies to the whole JVM.
     */
    public static void configureJvmCache() {
        Security.setProperty("networkaddress.cache.ttl", Long.toString(REFRESH_INTERVAL_SECONDS));
        Security.setProperty("networkaddress.cache.negative.ttl", Long.toString(REFRESH_INTERVAL_SECONDS));
        // For the JDK's HTTP client, which does not use this class.
        Security.setProperty("networkaddress.cache.stale.ttl", Long.toString(TimeUnit.DAYS.toSeconds(7)));
    }

    /** Looks up a name that has never been used, so that its first use needs no DNS. */
    void prefetchHost(String host) {
        if (!entriesByHost.containsKey(host) && NetUtil.createByteArrayFromIpAddressString(host) == null) {
            var _ = entriesByHost.computeIfAbsent(host, Entry::new).refreshIfDue(backgroundLookups, _ -> {});
        }
    }

    /**
     * Returns the last known address, or null if there is none yet. Starts a lookup if one is due.
     *
     * @param changeListener called on another thread if the lookup that this call starts replaces a known address
     */
    @Nullable
    InetAddress findAddress(String host, Consumer<InetAddress> changeListener) {
        InetAddress literal = NetUtil.createInetAddressFromIpAddressString(host);
        if (literal != null) {
            return literal;
        }
        Entry entry = entriesByHost.computeIfAbsent(host, Entry::new);
        InetAddress knownAddress = entry.address;
        var _ = entry.refreshIfDue(knownAddress == null ? awaitedLookups : backgroundLookups, changeListener);
        return knownAddress;
    }

    /** Passes the address of a name to {@code callback}, on any thread, when its latest lookup has ended. Null if there is none. */
    void awaitLookup(String host, Consumer<@Nullable InetAddress> callback) {
        Entry entry = entriesByHost.computeIfAbsent(host, Entry::new);
        var _ = entry.refreshIfDue(awaitedLookups, _ -> {}).whenComplete((_, _) -> callback.accept(entry.address));
    }

    private final class Entry {
        private final String host;
        private volatile @Nullable InetAddress address;
        private CompletableFuture<?> lastLookup = CompletableFuture.completedFuture(true);
        private long nextLookupNanos = System.nanoTime();
        private boolean isFailing;

        Entry(String host) {
            this.host = host;
        }

        /** Returns the latest lookup. At most one is in progress. */
        synchronized CompletableFuture<?> refreshIfDue(Executor executor, Consumer<InetAddress> changeListener) {
            long nowNanos = System.nanoTime();
            if (lastLookup.isDone() && nowNanos - nextLookupNanos >= 0) {
                nextLookupNanos = nowNanos + TimeUnit.SECONDS.toNanos(REFRESH_INTERVAL_SECONDS);
                lastLookup = CompletableFuture.runAsync(() -> lookUpAddress(changeListener), executor);
            }
            return lastLookup;
        }

        private void lookUpAddress(Consumer<InetAddress> changeListener) {
            try {
                InetAddress previousAddress = address;
                InetAddress newAddress = lookup.lookUpHost(host);
                address = newAddress;
                isFailing = false;
                if (previousAddress != null && !previousAddress.equals(newAddress)) {
                    changeListener.accept(newAddress);
                }
            } catch (UnknownHostException e) {
                if (!isFailing && address != null) {
                    LOG.warn("cannot resolve host={}, so address={} stays in use: {}", host, address, e.getMessage());
                }
                isFailing = true;
            }
        }
    }
}
