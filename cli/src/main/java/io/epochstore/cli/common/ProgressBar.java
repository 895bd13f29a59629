package io.epochstore.cli.common;

import java.io.Console;
import java.time.Duration;
import java.util.Optional;
import java.util.function.Supplier;

/** Progress on stderr: a bar that is redrawn on a terminal, and otherwise a line every 10 s. Thread-safe. */
public final class ProgressBar implements AutoCloseable {
    private static final int BAR_WIDTH = 20;
    private static final String CLEAR_LINE = "\r\033[K";

    private final boolean isTerminal =
            Optional.ofNullable(System.console()).map(Console::isTerminal).orElse(false);
    private final long intervalNanos = (isTerminal ? Duration.ofMillis(200) : Duration.ofSeconds(10)).toNanos();
    private long lastDrawNanos = System.nanoTime();

    /** Shows {@code fraction}, from 0 to 1, followed by {@code details}. */
    public synchronized void showProgress(double fraction, Supplier<String> details) {
        if (System.nanoTime() - lastDrawNanos < intervalNanos) {
            return;
        }
        lastDrawNanos = System.nanoTime();
        String line = formatBar(fraction) + " " + details.get();
        System.err.print(isTerminal ? CLEAR_LINE + line : line + "\n");
    }

    /** Removes the bar, so that other output can follow. The next update draws it again. */
    public synchronized void clearLine() {
        if (isTerminal) {
            System.err.print(CLEAR_LINE);
        }
    }

    public static String formatBar(double fraction) {
        int percent = Math.clamp((long) (100 * fraction), 0, 100);
        int filledWidth = percent * BAR_WIDTH / 100;
        return "[%s%s] %3d%%".formatted("#".repeat(filledWidth), ".".repeat(BAR_WIDTH - filledWidth), percent);
    }

    @Override
    public void close() {
        clearLine();
    }
}
