package io.epochstore.bench.report;

import com.google.errorprone.annotations.FormatMethod;
import io.epochstore.bench.event.EventResult;
import java.util.List;
import java.util.Locale;
import java.util.function.ToDoubleFunction;
import java.util.stream.Collectors;

/** Draws the latency of each second as SVG, on a logarithmic axis, with the events marked. */
public final class LatencyPlot {
    private static final int WIDTH = 960;
    private static final int HEIGHT = 460;
    private static final int LEFT = 70;
    private static final int RIGHT = WIDTH - 20;
    private static final int TOP = 110;
    private static final int BOTTOM = HEIGHT - 55;
    private static final int MIN_EXPONENT = -1;

    private record Line(String title, String color, ToDoubleFunction<Report.Interval> millis) {}

    private static final List<Line> LINES = List.of(
            new Line("slowest", "#999999", Report.Interval::maxLatencyMs),
            new Line("PUT p99", "#d55e00", Report.Interval::putP99Ms),
            new Line("PUT p50", "#f0b27a", Report.Interval::putP50Ms),
            new Line("GET p99", "#0072b2", Report.Interval::getP99Ms),
            new Line("GET p50", "#85c1e9", Report.Interval::getP50Ms));

    private final Report report;
    private final int maxExponent;
    private final StringBuilder svg = new StringBuilder();

    private LatencyPlot(Report report) {
        this.report = report;
        this.maxExponent = (int) Math.ceil(Math.log10(Math.max(100, report.maxLatencyMs())));
    }

    public static String drawPlot(Report report) {
        LatencyPlot plot = new LatencyPlot(report);
        plot.appendElement(
                "<svg xmlns='http://www.w3.org/2000/svg' viewBox='0 0 %d %d' font-family='sans-serif' font-size='12'>",
                WIDTH, HEIGHT);
        plot.appendElement("<rect width='%d' height='%d' fill='white'/>", WIDTH, HEIGHT);
        plot.appendElement(
                "<text x='%d' y='22' font-size='15'>%s at %,.0f ops/s: latency of blobs up to 64 KiB, per second</text>",
                LEFT, escapeText(report.workload()), report.offeredOpsPerS());
        plot.drawAxes();
        report.events().forEach(plot::drawEvent);
        plot.drawLines();
        return plot.svg + "</svg>\n";
    }

    private void drawAxes() {
        for (int exponent = MIN_EXPONENT; exponent <= maxExponent; exponent++) {
            double millis = Math.pow(10, exponent);
            appendElement("<path d='M%d %.1fH%d' stroke='#dddddd'/>", LEFT, toY(millis), RIGHT);
            appendElement(
                    "<text x='%d' y='%.1f' text-anchor='end'>%s ms</text>",
                    LEFT - 6, toY(millis) + 4, exponent < 0 ? "0.1" : Long.toString(Math.round(millis)));
        }
        int stepSeconds = 5 * (int) Math.ceil(report.durationS() / 75);
        for (int second = 0; second <= report.durationS(); second += stepSeconds) {
            appendElement("<text x='%.1f' y='%d' text-anchor='middle'>%d s</text>", toX(second), BOTTOM + 18, second);
        }
    }

    private void drawEvent(EventResult event) {
        Double startSeconds = event.startS();
        if (startSeconds != null && startSeconds <= report.durationS()) {
            double x = toX(startSeconds);
            appendElement("<path d='M%.1f %dV%d' stroke='#777777' stroke-dasharray='3 3'/>", x, TOP, BOTTOM);
            appendElement(
                    "<text transform='translate(%.1f %d) rotate(-50)'>%s %s</text>",
                    x + 3,
                    TOP - 4,
                    escapeText(event.action()),
                    event.nodes().size() > 1 ? event.nodes().size() : "");
        }
    }

    private void drawLines() {
        int legendX = LEFT;
        for (Line line : LINES) {
            String points = report.series().stream()
                    .filter(second -> line.millis.applyAsDouble(second) > 0)
                    .map(second -> String.format(
                            Locale.ROOT,
                            "%.1f,%.1f",
                            toX(second.second() + 0.5),
                            toY(line.millis.applyAsDouble(second))))
                    .collect(Collectors.joining(" "));
            appendElement("<polyline points='%s' fill='none' stroke='%s' stroke-width='1.6'/>", points, line.color);
            appendElement("<path d='M%d %dh20' stroke='%s' stroke-width='3'/>", legendX, HEIGHT - 16, line.color);
            appendElement("<text x='%d' y='%d'>%s</text>", legendX + 26, HEIGHT - 12, line.title);
            legendX += 110;
        }
    }

    private double toX(double seconds) {
        return LEFT + (RIGHT - LEFT) * Math.min(1, seconds / report.durationS());
    }

    private double toY(double millis) {
        return BOTTOM - (BOTTOM - TOP) * Math.max(0, Math.log10(millis) - MIN_EXPONENT) / (maxExponent - MIN_EXPONENT);
    }

    @FormatMethod
    private void appendElement(String format, Object... arguments) {
        svg.append(String.format(Locale.ROOT, format, arguments)).append('\n');
    }

    private static String escapeText(String text) {
        return text.replace("&", "&amp;").replace("<", "&lt;").replaceAll("\\p{Cntrl}", " ");
    }
}
