package io.epochstore.testkit;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.Arrays;
import java.util.SplittableRandom;

/**
 * Runs a parser on seeded mutations of a valid input. {@code -Depochstore.fuzz.scale=N} multiplies the rounds, and {@code
 * -Depochstore.fuzz.seed=N} selects other mutations.
 */
public final class Fuzzer {
    private static final long SEED = Long.getLong("epochstore.fuzz.seed", 1);
    private static final long SCALE = Long.getLong("epochstore.fuzz.scale", 1);
    private static final int MAX_MUTATION_COUNT = 4;
    private static final int MAX_RANGE_BYTES = 128;

    /** The bytes of extreme integers, in fixed and variable-length encodings. */
    private static final byte[] BOUNDARY_BYTES = {0, 1, 0x7f, (byte) 0x80, (byte) 0xff};

    /** Parses one input, and throws if the outcome is not permitted. */
    public interface Check {
        void checkInput(byte[] input) throws IOException;
    }

    private Fuzzer() {}

    public static void fuzzInput(byte[] validInput, int roundCount, Check check) {
        var random = new SplittableRandom(SEED);
        for (long round = 0; round < roundCount * SCALE; round++) {
            byte[] input = validInput;
            for (int count = random.nextInt(MAX_MUTATION_COUNT); count >= 0 && input.length > 0; count--) {
                input = mutateInput(input, random);
            }
            try {
                check.checkInput(input);
            } catch (IOException | RuntimeException | AssertionError e) {
                throw new AssertionError("round=%d of seed=%d failed".formatted(round, SEED), e);
            }
        }
    }

    private static byte[] mutateInput(byte[] input, SplittableRandom random) {
        int start = random.nextInt(input.length);
        int end = Math.min(input.length, start + 1 + random.nextInt(1 + random.nextInt(MAX_RANGE_BYTES)));
        byte[] range = new byte[end - start];
        return switch (random.nextInt(6)) {
            case 0 -> replaceRange(input, start, start + 1, (byte) (input[start] ^ (1 << random.nextInt(Byte.SIZE))));
            case 1 -> {
                random.nextBytes(range);
                yield replaceRange(input, start, end, range);
            }
            case 2 -> {
                Arrays.fill(range, BOUNDARY_BYTES[random.nextInt(BOUNDARY_BYTES.length)]);
                yield replaceRange(input, start, end, range);
            }
            case 3 -> {
                int index = random.nextInt(input.length);
                yield replaceRange(input, index, index, Arrays.copyOfRange(input, start, end));
            }
            case 4 -> replaceRange(input, start, end);
            default -> Arrays.copyOf(input, start);
        };
    }

    private static byte[] replaceRange(byte[] input, int start, int end, byte... replacement) {
        var output = new ByteArrayOutputStream();
        output.write(input, 0, start);
        output.writeBytes(replacement);
        output.write(input, end, input.length - end);
        return output.toByteArray();
    }
}
