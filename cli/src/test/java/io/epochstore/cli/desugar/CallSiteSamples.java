package io.epochstore.cli.desugar;

import io.epochstore.core.codec.Codec;
import io.epochstore.core.codec.Codecs;
import io.epochstore.core.codec.Since;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.function.BiFunction;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.DoubleSupplier;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.function.ToIntFunction;
import java.util.function.ToLongFunction;

/** Uses each kind of call site that {@link Desugarer} replaces, and returns the results. */
public final class CallSiteSamples implements Callable<List<Object>> {
    private record Primitives(
            boolean flag, byte tiny, char letter, short small, int count, long size, float rate, double share) {}

    private record Named(String name, Object value) {}

    private record Empty() {}

    private record Message(
            long id, List<String> names, @Since(3) int count) {}

    private interface Greeter {
        default Supplier<String> createGreeting(String name) {
            return () -> getPrefix() + name;
        }

        private String getPrefix() {
            return "hello ";
        }
    }

    private final List<Object> results = new ArrayList<>();

    /** Returns the class of a codec, which is hidden unless the build has added it. */
    public static Class<?> getCodecClass() {
        return Codecs.derive(Message.class).getClass();
    }

    @Override
    public List<Object> call() {
        runLambdas(3L, 0.5, "text");
        runConversions();
        runRecordMethods();
        for (Object value : Arrays.asList(null, "", "long text", 7, 8L, new Empty())) {
            results.add(describeValue(value));
        }
        for (int version = 2; version <= 3; version++) {
            Codec<Message> codec = Codecs.derive(Message.class, version);
            byte[] bytes = codec.encode(new Message(300, List.of("a"), 5));
            results.add(HexFormat.of().formatHex(bytes) + codec.decode(bytes));
        }
        return results;
    }

    private void runLambdas(long size, double share, String text) {
        BiFunction<Long, Integer, String> capturing = (first, second) -> text + size + first + share + second;
        results.add(capturing.apply(1L, 2));
        Consumer<Object> boundWithDroppedResult = results::add;
        boundWithDroppedResult.accept("accepted");
        Runnable droppedLong = System::nanoTime;
        droppedLong.run();
        BiFunction<String, Object, Named> privateConstructor = Named::new;
        results.add(privateConstructor.apply("name", null).toString());
        IntFunction<String[]> arrayConstructor = String[]::new;
        results.add(arrayConstructor.apply(4).length);
        Function<String, List<String>> interfaceStatic = List::of;
        results.add(interfaceStatic.apply("element"));
        results.add(new Greeter() {}.createGreeting(text).get());
    }

    @SuppressWarnings({"unchecked", "rawtypes"})
    private void runConversions() {
        LongSupplier widened = "four"::length;
        DoubleSupplier widenedToDouble = widened::getAsLong;
        Function<String, Object> boxed = String::length;
        ToLongFunction<String> unboxedAndWidened = Map.of("key", -5)::get;
        BooleanSupplier unboxedBoolean = List.of(true)::getFirst;
        ToIntFunction<Character> widenedCharacter = Math::abs;
        Function<Integer, String> widenedParameter = Long::toHexString;
        results.addAll(List.of(
                widenedToDouble.getAsDouble(),
                boxed.apply("abc"),
                unboxedAndWidened.applyAsLong("key"),
                unboxedBoolean.getAsBoolean(),
                widenedCharacter.applyAsInt('a'),
                widenedParameter.apply(-1)));
        Function<String, String> uncheckedTarget = Objects::toString;
        try {
            results.add(((Function) uncheckedTarget).apply(1));
        } catch (ClassCastException e) {
            results.add("refused an argument of another type");
        }
    }

    private void runRecordMethods() {
        List<Object> values = new ArrayList<>();
        for (double share : new double[] {0.0, -0.0, Double.NaN, Double.NaN}) {
            values.add(new Primitives(true, (byte) -1, 'x', (short) -2, 3, 1L << 40, (float) share, 1));
            values.add(new Primitives(false, (byte) -1, 'x', (short) -2, 3, 1L << 40, 1, share));
        }
        values.addAll(List.of(new Named("a", null), new Named("a", null), new Named("a", List.of(1)), new Empty()));
        for (Object value : values) {
            results.add(value + " " + value.hashCode() + " " + Objects.equals(value, null));
            values.forEach(other -> results.add(value.equals(other)));
        }
    }

    private static String describeValue(Object value) {
        return switch (value) {
            case null -> "null " + value;
            case String text when text.isEmpty() -> "empty";
            case CharSequence text -> text.charAt(0) + "..." + (byte) text.length();
            case Integer count when count > 7 -> "large";
            case Number number -> "number " + number.floatValue();
            default -> "other " + value;
        };
    }
}
