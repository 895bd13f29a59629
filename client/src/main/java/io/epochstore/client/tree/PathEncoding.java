package io.epochstore.client.tree;

import java.net.URLDecoder;
import java.nio.charset.Charset;
import java.nio.charset.StandardCharsets;
import java.nio.file.InvalidPathException;
import java.nio.file.Path;
import java.util.Arrays;

/** The bytes of a path. Its text has U+FFFD in place of those that the locale cannot decode, but a name may contain that too. */
public final class PathEncoding {
    public static final Charset CHARSET = Charset.forName(System.getProperty("native.encoding"));

    private PathEncoding() {}

    /** Whether the text of {@code path} names the same file. */
    public static boolean isDecodable(Path path) {
        String text = path.toString();
        return !text.contains("\uFFFD") || Arrays.equals(getBytes(path), text.getBytes(CHARSET));
    }

    /** A tree's names are UTF-8 on disk too. Throws {@link InvalidPathException} if the locale would give {@code name} other bytes. */
    static void checkUtf8(String name) {
        if (!CHARSET.equals(StandardCharsets.UTF_8)
                && !StandardCharsets.US_ASCII.newEncoder().canEncode(name)) {
            throw new InvalidPathException(name, "a name beyond ASCII needs a UTF-8 locale, not " + CHARSET);
        }
    }

    public static byte[] getBytes(Path path) {
        String text = path.toString();
        if (!text.contains("\uFFFD")) {
            return text.getBytes(CHARSET);
        }
        // Only a URI exposes the bytes. It is absolute, and gains a slash if it names a directory.
        String encoded = path.getFileSystem()
                .getPath("/")
                .resolve(path)
                .toUri()
                .toString()
                .substring("file://".length());
        int endIndex = encoded.length() - (encoded.endsWith("/") && !text.endsWith("/") ? 1 : 0);
        String original = encoded.substring(path.isAbsolute() ? 0 : 1, endIndex).replace("+", "%2B");
        return URLDecoder.decode(original, StandardCharsets.ISO_8859_1).getBytes(StandardCharsets.ISO_8859_1);
    }
}
