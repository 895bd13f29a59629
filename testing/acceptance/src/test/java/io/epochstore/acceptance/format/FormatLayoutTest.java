package io.epochstore.acceptance.format;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochstore.acceptance.fixture.Commands;
import io.epochstore.core.codec.Codecs;
import io.epochstore.core.codec.Derived;
import io.epochstore.core.codec.Tag;
import io.epochstore.core.version.ProcessVersion;
import java.io.IOException;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Pins the components, tags and enum constants of everything that each version stores or sends. */
class FormatLayoutTest {
    /** Listed by name, since some are private. */
    private static final List<String> STORED_TYPES = List.of(
            "ledger.raft.rpc.HistoryChunk",
            "ledger.raft.storage.MemberIdentity",
            "ledger.state.Command",
            "ledger.state.LedgerState",
            "node.membership.ViewPersister$StoredView",
            "store.format.Checkpoint",
            "store.format.Identity");

    private static final List<String> TYPES_SINCE_VERSION_2 = List.of(
            "core.map.MapDelta",
            "core.message.Request",
            "core.message.Response",
            "core.probe.ProbeMessage",
            "ledger.admin.Change",
            "ledger.admin.Change$Reply",
            "ledger.raft.ratis.CommandEntry$Envelope",
            "ledger.raft.rpc.MemberReply",
            "ledger.raft.rpc.MemberRequest",
            "net.Handshake$Hello",
            "net.Handshake$Status",
            "node.gossip.Datagram");

    private final Set<String> lines = new TreeSet<>();

    static IntStream listVersions() {
        return IntStream.rangeClosed(1, ProcessVersion.CURRENT.maxVersion());
    }

    @ParameterizedTest(name = "version={0}")
    @MethodSource("listVersions")
    void layoutIsUnchanged(int version) throws ClassNotFoundException, IOException {
        for (String name : Stream.concat(
                        STORED_TYPES.stream(), TYPES_SINCE_VERSION_2.stream().filter(_ -> version >= 2))
                .toList()) {
            describeType(Class.forName("io.epochstore." + name), version);
        }
        String fileName = "format-layout-%d.txt".formatted(version);
        Path actualFile = Files.write(Path.of("target", fileName), lines);

        assertThat(actualFile)
                .as(
                        "A released version must not change: mark an addition with @Since and a new version. Copy %s only"
                                + " for an unreleased version, or if nothing but names has changed",
                        actualFile)
                .hasSameTextualContentAs(Commands.CHECKOUT.resolve("testing/acceptance/src/test/resources", fileName));
    }

    /** Returns the name of {@code type}, and adds a line for it and for each type that it contains. */
    private String describeType(Type type, int version) {
        if (type instanceof ParameterizedType generic) {
            return Arrays.stream(generic.getActualTypeArguments())
                    .map(argument -> describeType(argument, version))
                    .collect(Collectors.joining(", ", describeType(generic.getRawType(), version) + "<", ">"));
        }
        Class<?> rawType = (Class<?>) type;
        List<String> parts = describeParts(rawType, version).toList();
        if (!parts.isEmpty()) {
            lines.add(rawType.getSimpleName() + ": " + String.join(", ", parts));
        }
        return rawType.getSimpleName();
    }

    private Stream<String> describeParts(Class<?> type, int version) {
        if (type.isRecord()) {
            return Arrays.stream(type.getRecordComponents())
                    .filter(component -> Codecs.getFirstVersion(component) <= version
                            && !component.isAnnotationPresent(Derived.class))
                    .map(component -> describeComponent(component, version));
        }
        if (type.isEnum()) {
            return Arrays.stream((Enum<?>[]) type.getEnumConstants())
                    .takeWhile(constant -> Codecs.getFirstVersion(constant) <= version)
                    .map(Enum::name);
        }
        if (!type.isSealed()) {
            return Stream.empty();
        }
        return Arrays.stream(type.getPermittedSubclasses())
                .filter(subtype -> Codecs.getFirstVersion(subtype) <= version)
                .map(subtype -> describeType(subtype, version)
                        + (subtype.isRecord()
                                ? "=" + subtype.getAnnotation(Tag.class).value()
                                : ""))
                .sorted();
    }

    private String describeComponent(RecordComponent component, int version) {
        boolean isNullable = component.getAnnotatedType().isAnnotationPresent(Nullable.class);
        return describeType(component.getGenericType(), version) + (isNullable ? "? " : " ") + component.getName();
    }
}
