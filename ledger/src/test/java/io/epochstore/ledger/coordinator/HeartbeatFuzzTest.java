package io.epochstore.ledger.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochstore.core.map.NodeInfo;
import io.epochstore.core.map.OperationType;
import io.epochstore.core.message.LedgerRequest;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.UUID;
import java.util.stream.Stream;
import org.junit.jupiter.api.RepeatedTest;
import org.junit.jupiter.api.RepetitionInfo;

/** No value in a registered node's heartbeat or diagnostics may throw on the member's loop, which would stop the member. */
class HeartbeatFuzzTest {
    private static final long[] NUMBERS = {
        0, 1, 2, 5, 127, 128, -1, Integer.MAX_VALUE, Integer.MIN_VALUE, 1L << 53, Long.MAX_VALUE, Long.MIN_VALUE
    };

    private final CoordinatorFixture fixture = new CoordinatorFixture(6, 6);
    private SplittableRandom random;

    @RepeatedTest(24)
    void survivesExtremeValues(RepetitionInfo repetition) {
        random = new SplittableRandom(repetition.getCurrentRepetition());
        fixture.changeSetting("repair_delay", "10s");
        NodeInfo sender = fixture.getState().map().findNode("node-1");
        fixture.nodes.get("node-1").reachesLedger = random.nextBoolean();
        fixture.nodes.get("node-2").setRunning(random.nextBoolean());
        LedgerAdmin admin = fixture.coordinator.getAdmin();
        for (int round = 0; round < 60; round++) {
            Map<String, Object> validValues = Map.of(
                    "nodeId",
                    sender.id(),
                    "incarnation",
                    sender.incarnation(),
                    "epoch",
                    fixture.getState().getEpoch(),
                    "isDiskHealthy",
                    true);
            fixture.coordinator.handleRequest(createRecord(LedgerRequest.Heartbeat.class, validValues), _ -> {});
            fixture.coordinator.handleRequest(
                    createRecord(LedgerRequest.ReportDiagnostics.class, validValues), _ -> {});
            if (round % 10 == 9) {
                OperationType type = List.of(OperationType.DRAIN, OperationType.MAINTENANCE, OperationType.RESUME)
                        .get(random.nextInt(3));
                fixture.submitOperation(type, false, "node-" + random.nextInt(1, 4));
            }

            assertThat(fixture.describeCluster().epoch()).isPositive();
            assertThat(fixture.describeNode("node-1").name()).isEqualTo("node-1");
            fixture.awaitResult(admin::describeDiagnostics);
            fixture.awaitResult(admin::listOperations);
            fixture.runSeconds(0.5);
        }
    }

    private <T> T createRecord(Class<T> type, Map<String, Object> validValues) {
        RecordComponent[] components = type.getRecordComponents();
        try {
            return type.getDeclaredConstructor(
                            Stream.of(components).map(RecordComponent::getType).toArray(Class<?>[]::new))
                    .newInstance(Stream.of(components)
                            .map(component -> validValues.getOrDefault(
                                    component.getName(), createValue(component.getGenericType())))
                            .toArray());
        } catch (ReflectiveOperationException e) {
            throw new LinkageError("cannot create " + type, e);
        }
    }

    private Object createValue(Type type) {
        if (type instanceof ParameterizedType map && map.getRawType() == NavigableMap.class) {
            Map<Object, Object> entries = new TreeMap<>();
            for (int count = random.nextInt(4); count > 0; count--) {
                entries.put(createValue(map.getActualTypeArguments()[0]), createValue(map.getActualTypeArguments()[1]));
            }
            return entries;
        }
        if (type instanceof ParameterizedType list) {
            return Stream.generate(() -> createValue(list.getActualTypeArguments()[0]))
                    .limit(random.nextInt(4))
                    .toList();
        }
        long number = NUMBERS[random.nextInt(NUMBERS.length)];
        Class<?> valueType = (Class<?>) type;
        if (valueType.isEnum()) {
            return valueType.getEnumConstants()[random.nextInt(valueType.getEnumConstants().length)];
        }
        return valueType.isRecord()
                ? createRecord(valueType, Map.of())
                : Map.of(
                                long.class,
                                number,
                                int.class,
                                (int) number,
                                Integer.class,
                                (int) number,
                                double.class,
                                number / (double) random.nextInt(2),
                                boolean.class,
                                random.nextBoolean(),
                                String.class,
                                "",
                                UUID.class,
                                new UUID(0, number))
                        .get(valueType);
    }
}
