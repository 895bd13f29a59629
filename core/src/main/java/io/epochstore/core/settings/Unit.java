package io.epochstore.core.settings;

import java.math.BigDecimal;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The syntax of a quantity such as {@code 500ms} or {@code 1.5GiB}. Letter case is ignored. */
public enum Unit {
    /** In nanoseconds. */
    DURATION("10s"),
    /** A {@link #DURATION}, or {@code unlimited}. */
    AGE("14d, 0 or unlimited"),
    BYTES("64MiB"),
    COUNT("10");

    /** The value of the {@link #AGE} {@code unlimited}. */
    public static final long UNLIMITED = Long.MAX_VALUE;

    private static final String UNLIMITED_TEXT = "unlimited";

    private record Suffix(String text, long factor) {}

    private static final Pattern SYNTAX = Pattern.compile("(\\d{1,19}(?:\\.\\d{1,9})?)\\s*([A-Za-z]*)");

    private final String example;

    Unit(String example) {
        this.example = example;
    }

    /** As {@link #parseValue}, for what a user has written. It refuses the ambiguous {@code 1M}, and its errors name the units. */
    public long parseInput(String text) {
        Matcher matcher = SYNTAX.matcher(text.strip());
        if (this == COUNT || !matcher.matches()) {
            return parseValue(text);
        }
        String suffixText = matcher.group(2);
        if (this != BYTES && suffixText.equals("M")) {
            throw new IllegalArgumentException(
                    "invalid value '%s': M may mean minutes or months; write %sm for minutes, or days such as 30d"
                            .formatted(text, matcher.group(1)));
        }
        List<String> suffixTexts = listSuffixes().stream()
                .map(Suffix::text)
                .filter(name -> !name.isEmpty())
                .toList();
        if (!suffixText.isEmpty() && suffixTexts.stream().noneMatch(suffixText::equalsIgnoreCase)) {
            throw new IllegalArgumentException(
                    "invalid value '%s': unknown unit '%s', expected a value such as %s, with one of the units %s"
                            .formatted(text, suffixText, example, String.join(", ", suffixTexts)));
        }
        return parseValue(text);
    }

    /**
     * Returns the value in the base unit, or throws {@link IllegalArgumentException}. The ledger's log has such texts, so every release
     * must accept the same ones.
     */
    public long parseValue(String text) {
        if (this == AGE && text.strip().equalsIgnoreCase(UNLIMITED_TEXT)) {
            return UNLIMITED;
        }
        Matcher matcher = SYNTAX.matcher(text.strip());
        if (matcher.matches()) {
            BigDecimal number = new BigDecimal(matcher.group(1));
            for (Suffix suffix : listSuffixes()) {
                if (suffix.text.equalsIgnoreCase(matcher.group(2))
                        || (number.signum() == 0 && matcher.group(2).isEmpty())) {
                    BigDecimal value = number.multiply(BigDecimal.valueOf(suffix.factor));
                    if (value.toBigInteger().bitLength() < Long.SIZE - 2) {
                        return value.longValue();
                    }
                }
            }
        }
        throw new IllegalArgumentException("invalid value '%s', expected a value such as %s".formatted(text, example));
    }

    /** Formats {@code value} exactly, with the largest suffix that divides it. */
    public String formatValue(long value) {
        if (value == 0) {
            return this == DURATION || this == AGE ? "0s" : "0";
        }
        if (this == AGE && value == UNLIMITED) {
            return UNLIMITED_TEXT;
        }
        Suffix suffix = listSuffixes().stream()
                .filter(candidate -> value % candidate.factor == 0)
                .findFirst()
                .orElseThrow();
        return value / suffix.factor + suffix.text;
    }

    private List<Suffix> listSuffixes() {
        return switch (this) {
            case DURATION, AGE ->
                List.of(
                        new Suffix("d", TimeUnit.DAYS.toNanos(1)),
                        new Suffix("h", TimeUnit.HOURS.toNanos(1)),
                        new Suffix("m", TimeUnit.MINUTES.toNanos(1)),
                        new Suffix("s", 1_000_000_000),
                        new Suffix("ms", 1_000_000),
                        new Suffix("us", 1000),
                        new Suffix("ns", 1));
            case BYTES ->
                List.of(
                        new Suffix("TiB", 1L << 40),
                        new Suffix("GiB", 1 << 30),
                        new Suffix("MiB", 1 << 20),
                        new Suffix("KiB", 1 << 10),
                        new Suffix("TB", 1_000_000_000_000L),
                        new Suffix("GB", 1_000_000_000),
                        new Suffix("MB", 1_000_000),
                        new Suffix("kB", 1000),
                        new Suffix("B", 1),
                        new Suffix("", 1));
            case COUNT -> List.of(new Suffix("", 1));
        };
    }
}
