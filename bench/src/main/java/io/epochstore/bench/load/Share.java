package io.epochstore.bench.load;

/** One of {@code count} equal parts of a load. */
public record Share(int index, int count) {
    public static final Share WHOLE = new Share(0, 1);
}
