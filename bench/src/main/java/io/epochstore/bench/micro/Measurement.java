package io.epochstore.bench.micro;

import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Collectors;

/**
 * One run of a microbenchmark.
 *
 * @param errors wrong and failed operations, lost blobs and missing copies
 * @param figures by snake_case name, in the order of display
 */
public record Measurement(String mode, long errors, Map<String, Double> figures, List<String> problemSamples) {

    public String formatText() {
        String values = figures.entrySet().stream()
                .map(entry -> String.format(
                        Locale.ROOT,
                        entry.getValue() >= 1000 ? "%s %,.0f" : "%s %.2f",
                        entry.getKey(),
                        entry.getValue()))
                .collect(Collectors.joining("  "));
        return "%-11s %s  errors %d".formatted(mode, values, errors)
                + problemSamples.stream().map(sample -> "\n  " + sample).collect(Collectors.joining());
    }
}
