package io.epochstore.core.message;

import io.epochstore.core.codec.DecodeException;
import io.epochstore.core.codec.NestedValue;
import io.epochstore.core.map.ClusterMap;
import io.epochstore.core.map.MapDelta;
import io.epochstore.core.map.MapValidation;
import io.epochstore.core.message.Request.GetMap;
import io.epochstore.core.message.Response.MapUpdate;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A process's newest cluster map and the deltas that led to it. Applies the updates of other processes and answers
 * their requests. No update lowers the epoch (P2). Confined to one event loop.
 */
public final class MapHistory {
    private static final Logger LOG = LoggerFactory.getLogger(MapHistory.class);
    private static final int MAX_DELTA_BYTES = 4 << 20;
    private static final int MAX_DELTA_COUNT = 256;

    /** Encoded once, however many processes ask. The last one leads to {@link #map}. */
    private final Deque<NestedValue> encodedDeltas = new ArrayDeque<>();

    private int deltaByteCount;
    private @Nullable ClusterMap map;
    private @Nullable NestedValue encodedMap;
    private boolean hasLoggedMalformedUpdate;

    public @Nullable ClusterMap findMap() {
        return map;
    }

    /** Returns the epoch of the newest map, or 0 if there is none. */
    public long getEpoch() {
        return map == null ? 0 : map.epoch();
    }

    /** Adopts {@code snapshot} if it is newer. */
    public void adoptSnapshot(ClusterMap snapshot) {
        if (snapshot.epoch() > getEpoch()) {
            replaceMap(snapshot);
        }
    }

    /** Adopts {@code snapshot} whatever its epoch. */
    public void replaceMap(ClusterMap snapshot) {
        encodedDeltas.clear();
        deltaByteCount = 0;
        setMap(snapshot);
    }

    /** Adopts {@code nextMap}, which is the result of applying {@code delta} to the newest map. */
    public void adoptNext(ClusterMap nextMap, MapDelta delta) {
        if (nextMap.epoch() == getEpoch() + 1) {
            append(nextMap, MapDelta.CODEC.encode(delta));
        } else {
            adoptSnapshot(nextMap);
        }
    }

    /** Adopts what {@code update} holds beyond the newest map, up to a malformed part, and returns whether the epoch rose. */
    public boolean applyUpdate(MapUpdate update) {
        return applyUpdate(update, _ -> true);
    }

    /** As the other method, but also stops at the first map that fails {@code filter}. */
    public boolean applyUpdate(MapUpdate update, Predicate<ClusterMap> filter) {
        long oldEpoch = getEpoch();
        try {
            if (update.snapshot().getLength() > 0 && update.epoch() > oldEpoch) {
                ClusterMap snapshot = ClusterMap.CODEC.decode(update.snapshot());
                MapValidation.checkMap(snapshot, map);
                if (filter.test(snapshot)) {
                    adoptSnapshot(snapshot);
                }
            }
            long deltaEpoch = update.epoch() - update.deltas().size();
            for (NestedValue encodedDelta : update.deltas()) {
                deltaEpoch++;
                if (map != null && deltaEpoch == map.epoch() + 1) {
                    ClusterMap nextMap = MapDelta.CODEC.decode(encodedDelta).applyTo(map);
                    MapValidation.checkMap(nextMap, map);
                    if (filter.test(nextMap)) {
                        append(nextMap, MapDelta.CODEC.prepareRelay(encodedDelta));
                    }
                }
            }
        } catch (DecodeException | IllegalArgumentException e) {
            if (!hasLoggedMalformedUpdate) {
                hasLoggedMalformedUpdate = true;
                LOG.warn("ignoring a malformed map update of epoch={}: {}", update.epoch(), e.getMessage());
            }
        }
        return getEpoch() > oldEpoch;
    }

    /** Returns a history with the same maps, which changes independently. */
    public MapHistory createCopy() {
        var copy = new MapHistory();
        copy.encodedDeltas.addAll(encodedDeltas);
        copy.deltaByteCount = deltaByteCount;
        copy.map = map;
        copy.encodedMap = encodedMap;
        return copy;
    }

    /** Answers a {@link GetMap}: with nothing, with deltas, or with a snapshot if those are no longer kept. */
    public MapUpdate createUpdate(long afterEpoch) {
        long missingCount = getEpoch() - afterEpoch;
        if (map == null || missingCount <= 0) {
            return new MapUpdate(getEpoch(), NestedValue.EMPTY, List.of());
        }
        if (afterEpoch > 0 && missingCount <= encodedDeltas.size()) {
            return new MapUpdate(
                    map.epoch(),
                    NestedValue.EMPTY,
                    encodedDeltas.stream()
                            .skip(encodedDeltas.size() - missingCount)
                            .toList());
        }
        if (encodedMap == null) {
            encodedMap = ClusterMap.CODEC.encode(map);
        }
        return new MapUpdate(map.epoch(), encodedMap, List.of());
    }

    private void append(ClusterMap nextMap, NestedValue encodedDelta) {
        encodedDeltas.addLast(encodedDelta);
        deltaByteCount += encodedDelta.getLength();
        while (encodedDeltas.size() > MAX_DELTA_COUNT || deltaByteCount > MAX_DELTA_BYTES) {
            deltaByteCount -= encodedDeltas.removeFirst().getLength();
        }
        setMap(nextMap);
    }

    private void setMap(ClusterMap newMap) {
        map = newMap;
        encodedMap = null;
    }
}
