package io.epochstore.node.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.epochstore.client.tree.TreeEntry.DirectoryId;
import io.epochstore.core.Digest;
import io.epochstore.http.HttpException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class DirectoryCacheTest {
    private final DirectoryCache cache = new DirectoryCache(100);

    @Test
    void concurrentRequestsShareALoadButNotItsFailure() {
        DirectoryCache.Slot slot = getSlot(1);
        assertThat(slot.claimLoad()).isTrue();
        assertThat(getSlot(1).claimLoad()).isFalse();

        slot.failLoad(new IllegalStateException());

        assertThat(getSlot(1).claimLoad()).isTrue();
    }

    @Test
    void loadsInProgressCountAgainstTheCapacityUntilTheyEnd() {
        getSlot(1).reserveBytes(50);
        getSlot(2).reserveBytes(50);
        assertThatThrownBy(() -> getSlot(3).reserveBytes(50))
                .isInstanceOfSatisfying(
                        HttpException.class, e -> assertThat(e.getCode()).isEqualTo("OVERLOADED"));

        getSlot(1).failLoad(new IllegalStateException());
        getSlot(3).reserveBytes(50);
        getSlot(2).completeLoad(List.of());
        getSlot(4).reserveBytes(50);

        assertThat(getSlot(2).directory).as("the evicted directory").isNotDone();
    }

    @Test
    void loadWaitsUntilAnotherHasShrunkToItsRealSize() {
        var largeCache = new DirectoryCache(10_000);
        List<DirectoryCache.Slot> slots = IntStream.range(0, 3)
                .mapToObj(index -> largeCache.getSlot(createId(index)))
                .toList();
        List<DirectoryCache.Slot> startedSlots = new ArrayList<>();
        slots.forEach(slot -> slot.awaitBytes(4000, () -> startedSlots.add(slot)));
        assertThat(startedSlots).hasSize(2);

        slots.getFirst().completeLoad(List.of());

        assertThat(startedSlots).isEqualTo(slots);
        assertThat(largeCache.getSlot(createId(0)).directory)
                .as("the loaded directory")
                .isDone();
    }

    @Test
    void loadFailsAfterALongWait() {
        var nowNanos = new AtomicLong();
        var timedCache = new DirectoryCache(100, nowNanos::get);
        timedCache.getSlot(createId(1)).reserveBytes(50);
        timedCache.getSlot(createId(2)).reserveBytes(50);
        DirectoryCache.Slot slot = timedCache.getSlot(createId(3));
        slot.awaitBytes(50, () -> slot.completeLoad(List.of()));
        assertThat(slot.directory).isNotDone();

        nowNanos.set(DirectoryCache.MAX_WAIT_NANOS);
        timedCache.expireSlots();

        assertThat(slot.directory).isCompletedExceptionally();
    }

    private static DirectoryId createId(int index) {
        return new DirectoryId(new Digest(index, 0, 0, 0), 1);
    }

    private DirectoryCache.Slot getSlot(int index) {
        return cache.getSlot(createId(index));
    }
}
