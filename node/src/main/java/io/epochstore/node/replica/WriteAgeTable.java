package io.epochstore.node.replica;

import io.epochstore.core.Digest;
import io.epochstore.core.message.BlobRequest.ExchangeWriteAge;
import io.epochstore.core.message.Response;
import io.epochstore.core.runtime.EventLoop;
import java.util.LinkedHashMap;
import java.util.SequencedMap;

/** The long writes that gateways have reported to this replica. See {@code journal/bugs/lfs-push-fails-behind-load-balancer.md}. */
public final class WriteAgeTable {
    private static final int MAX_COUNT = 4096;
    private static final long EXPIRY_NANOS = 5 * ExchangeWriteAge.INTERVAL_NANOS;

    private record Report(int ageMillis, long arrivalNanos) {}

    private final EventLoop loop;

    /** In the order of their arrival. */
    private final SequencedMap<Digest, Report> reports = new LinkedHashMap<>();

    public WriteAgeTable(EventLoop loop) {
        this.loop = loop;
    }

    public Response.WriteAge exchangeAge(ExchangeWriteAge request) {
        long nowNanos = loop.readNanos();
        while (reports.size() > MAX_COUNT
                || (!reports.isEmpty()
                        && nowNanos - reports.firstEntry().getValue().arrivalNanos() >= EXPIRY_NANOS)) {
            reports.pollFirstEntry();
        }
        Report oldest = reports.get(request.digest());
        if (request.ageMillis() > (oldest == null ? 0 : oldest.ageMillis())) {
            oldest = new Report(request.ageMillis(), nowNanos);
            reports.putLast(request.digest(), oldest);
        }
        return new Response.WriteAge(oldest == null ? 0 : oldest.ageMillis());
    }
}
