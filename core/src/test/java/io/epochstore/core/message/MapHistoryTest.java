package io.epochstore.core.message;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochstore.core.map.MapDelta;
import io.epochstore.core.map.NodeHealth;
import io.epochstore.core.map.TestMaps;
import io.epochstore.core.message.Response.MapUpdate;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class MapHistoryTest {
    private final MapHistory source = new MapHistory();
    private final MapHistory follower = new MapHistory();

    @BeforeEach
    void adoptFirstMap() {
        source.adoptSnapshot(TestMaps.createMap());
        follower.applyUpdate(source.createUpdate(0));
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 256, 257})
    void followerCatchesUpByDeltasOrSnapshot(int epochCount) {
        commitEpochs(epochCount);
        MapUpdate update = source.createUpdate(follower.getEpoch());

        assertThat(follower.applyUpdate(update)).isTrue();
        assertThat(follower.findMap()).isEqualTo(source.findMap());
        assertThat(update.deltas()).hasSize(epochCount <= 256 ? epochCount : 0);
    }

    @Test
    void epochNeverFallsOrSkipsADelta() {
        MapUpdate oldSnapshot = source.createUpdate(0);
        commitEpochs(2);
        MapUpdate firstTwo = source.createUpdate(20);
        commitEpochs(1);

        assertThat(follower.applyUpdate(source.createUpdate(22))).isFalse();
        assertThat(follower.applyUpdate(firstTwo)).isTrue();
        assertThat(follower.applyUpdate(source.createUpdate(20))).isTrue();
        assertThat(follower.applyUpdate(firstTwo)).isFalse();
        assertThat(follower.applyUpdate(oldSnapshot)).isFalse();
        assertThat(follower.findMap()).isEqualTo(source.findMap());
    }

    private void commitEpochs(int epochCount) {
        for (int count = 0; count < epochCount; count++) {
            long epoch = source.getEpoch() + 1;
            MapDelta delta = new MapDelta(
                    epoch,
                    List.of(TestMaps.createNode(1 + count % 7, epoch, 1, NodeHealth.UP)),
                    List.of(),
                    List.of(),
                    null,
                    null,
                    0);
            source.adoptNext(delta.applyTo(source.findMap()), delta);
        }
    }
}
