package io.epochstore.core.codec;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.epochstore.core.version.ProcessVersion;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class VersionedEncodingTest {
    enum Color {
        RED,
        @Since(2)
        GREEN
    }

    sealed interface Message {}

    @Tag(1)
    record Extended(
            @Since(2) long count,
            Color color,
            @Since(2) boolean isSet,
            @Since(2) String text,
            @Since(2) List<Integer> list,
            @Since(2) NavigableMap<Integer, Long> map,
            @Since(2) @Nullable String nullableText)
            implements Message {}

    @Tag(2)
    @Since(2)
    record Added() implements Message {}

    record Carrier(NestedValue value) {}

    private static final Message FULL =
            new Extended(7, Color.RED, true, "a", List.of(1), new TreeMap<>(Map.of(1, 2L)), "b");
    private static final Message REDUCED = new Extended(0, Color.RED, false, "", List.of(), new TreeMap<>(), null);

    private final Codec<Message> oldCodec = Codecs.derive(Message.class, 1);
    private final VersionedCodec<Message> storedCodec = new VersionedCodec<>("sample", Message.class);
    private final NestedCodec<Message> nestedCodec = new NestedCodec<>(Message.class);

    @Test
    void olderVersionOmitsNewerComponents() {
        assertThat(oldCodec.encode(FULL)).containsExactly(1, 0);
        assertThat(oldCodec.decode(oldCodec.encode(FULL))).isEqualTo(REDUCED);
    }

    @Test
    void olderVersionRefusesNewerSubtypesAndConstants() {
        assertThatThrownBy(() -> oldCodec.encode(new Added()))
                .isInstanceOf(VersionException.class)
                .hasMessage("Added needs version=2, but version=1 is in use");
        assertThatThrownBy(() -> Codecs.derive(Color.class, 1).encode(Color.GREEN))
                .isInstanceOf(VersionException.class);
        assertThatThrownBy(() -> oldCodec.decode(new byte[] {2})).isInstanceOf(DecodeException.class);
        assertThatThrownBy(() -> oldCodec.decode(new byte[] {1, 1})).isInstanceOf(DecodeException.class);
    }

    @Test
    void storedValueIsReadFromVersion1ButNeverWrittenInIt() {
        assertThat(storedCodec.decode(new byte[] {1, 1, 0})).isEqualTo(REDUCED);
        assertThat(storedCodec.decode(storedCodec.encode(FULL, 1))).isEqualTo(FULL);
    }

    @Test
    void storedValueOfANewerReleaseIsRefusedWithBothVersions() {
        assertThatThrownBy(() -> storedCodec.decode(new byte[] {99, 1, 0}))
                .isInstanceOf(DecodeException.class)
                .hasMessageContainingAll("version=99", ProcessVersion.CURRENT.toString());
    }

    @Test
    void relayedNestedValueFollowsTheVersionOfEachMessage() {
        NestedValue relayed = nestedCodec.prepareRelay(sendValue(nestedCodec.encode(FULL), 2));

        assertThat(nestedCodec.decode(sendValue(relayed, 1))).isEqualTo(REDUCED);
        assertThat(nestedCodec.decode(sendValue(relayed, 2))).isEqualTo(FULL);
        assertThat(relayed.getBytes(1)).as("the bytes for a second old peer").isSameAs(relayed.getBytes(1));
    }

    private static NestedValue sendValue(NestedValue value, int version) {
        Codec<Carrier> codec = Codecs.derive(Carrier.class, version);
        return codec.decode(codec.encode(new Carrier(value))).value();
    }
}
