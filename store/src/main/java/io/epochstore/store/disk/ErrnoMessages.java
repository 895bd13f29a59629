package io.epochstore.store.disk;

import io.epochstore.core.process.CFunction;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.charset.Charset;
import java.nio.charset.StandardCharsets;

/** Recognizes an {@code errno} in an exception of the JDK, which has only the C library's text for it, in the locale's language. */
final class ErrnoMessages {
    private static final CFunction STRERROR = new CFunction("__xpg_strerror_r");
    private static final int MAX_TEXT_BYTES = 1024;

    private ErrnoMessages() {}

    static boolean isDiskFull(String message) {
        return message.contains("No space left")
                || message.contains("quota exceeded")
                || containsErrorText(message, LibC.ENOSPC)
                || containsErrorText(message, LibC.EDQUOT);
    }

    static boolean isDescriptorLimit(String message) {
        return message.contains("Too many open files")
                || containsErrorText(message, LibC.EMFILE)
                || containsErrorText(message, LibC.ENFILE);
    }

    private static boolean containsErrorText(String message, int errorNumber) {
        if (!STRERROR.isSupported()) {
            return false;
        }
        try (Arena arena = Arena.ofConfined()) {
            MemorySegment buffer = arena.allocate(MAX_TEXT_BYTES);
            if (STRERROR.call(errorNumber, buffer.address(), MAX_TEXT_BYTES, 0, 0) != 0) {
                return false;
            }
            Charset charset = Charset.forName(System.getProperty("native.encoding"), StandardCharsets.UTF_8);
            String text = new String(buffer.toArray(ValueLayout.JAVA_BYTE), charset);
            return message.contains(text.substring(0, text.indexOf(0)));
        }
    }
}
