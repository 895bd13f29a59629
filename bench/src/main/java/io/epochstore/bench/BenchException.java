package io.epochstore.bench;

import com.google.errorprone.annotations.FormatMethod;
import java.util.Locale;

/** Invalid input, or a run that cannot continue. The message is complete, and is shown without a stack trace. */
public final class BenchException extends RuntimeException {
    private static final long serialVersionUID = 1;

    @FormatMethod
    public BenchException(String format, Object... arguments) {
        super(String.format(Locale.ROOT, format, arguments));
    }
}
