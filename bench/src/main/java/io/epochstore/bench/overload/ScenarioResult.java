package io.epochstore.bench.overload;

import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;

/**
 * One run of a scenario over one protocol.
 *
 * @param passed whether all targets are met
 * @param figures those without a target, by snake_case name, in the order of display
 * @param problems the numbers of wrong and failed operations by reason, including those that the scenario permits
 */
public record ScenarioResult(
        String scenario,
        String protocol,
        boolean passed,
        List<Target> targets,
        Map<String, Double> figures,
        Map<String, Long> problems,
        List<String> problemSamples) {
    public String formatText() {
        List<String> lines = new ArrayList<>();
        lines.add("%s over %s: %s".formatted(scenario, protocol, passed ? "PASSED" : "FAILED"));
        for (Target target : targets) {
            lines.add("%s  %s, target %s %s"
                    .formatted(
                            formatFigure(target.name(), target.value()),
                            target.met() ? "met" : "MISSED",
                            target.comparison(),
                            formatNumber(target.limit())));
        }
        figures.forEach((name, value) -> lines.add(formatFigure(name, value)));
        problems.forEach((reason, count) -> lines.add(formatFigure("problem: " + reason, count.doubleValue())));
        if (!passed) {
            problemSamples.forEach(sample -> lines.add("    " + sample));
        }
        return String.join("\n", lines);
    }

    private static String formatFigure(String name, double value) {
        return "  %-34s %10s".formatted(name, formatNumber(value));
    }

    private static String formatNumber(double value) {
        return String.format(Locale.ROOT, value >= 100 || value == Math.rint(value) ? "%,.0f" : "%.2f", value);
    }
}
