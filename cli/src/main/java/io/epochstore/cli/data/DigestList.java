package io.epochstore.cli.data;

import io.epochstore.cli.common.Parsers;
import io.epochstore.core.Digest;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.io.LineNumberReader;
import java.io.Reader;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;

/** Reads the first word of each line as a digest, so the output of {@code put} or {@code sha256sum} is a valid list. */
final class DigestList {
    private static final int MAX_DIGEST_COUNT = 1_000_000;

    /** A digest, two spaces and a path with every byte escaped. */
    private static final int MAX_LINE_LENGTH = 32_768;

    /** As an unquoted {@code echo $DIGESTS} prints. */
    private static final Pattern DIGEST_SERIES = Pattern.compile("\\p{XDigit}{64}[ \t]\\p{XDigit}{64}(\\s|$)");

    private DigestList() {}

    /** Parses one digest of the command line. */
    static Digest parseArgument(String argument) {
        try {
            return Parsers.parseDigest(argument);
        } catch (IllegalArgumentException e) {
            throw new IllegalArgumentException("invalid digest '%.80s': %s".formatted(argument, e.getMessage()), e);
        }
    }

    /** Parses digests of the command line, among which {@code -} stands for the list on stdin. */
    static List<Digest> parseArguments(List<String> arguments) throws IOException {
        List<Digest> digests = new ArrayList<>();
        for (String argument : arguments) {
            digests.addAll(argument.equals("-") ? readDigests(System.in) : List.of(parseArgument(argument)));
        }
        return digests;
    }

    /** Skips blank lines. Throws {@link IllegalArgumentException} for any other line without a digest. */
    static List<Digest> readDigests(InputStream input) throws IOException {
        // This reader turns CR and CRLF into LF.
        Reader reader = new LineNumberReader(new InputStreamReader(input, StandardCharsets.UTF_8));
        List<Digest> digests = new ArrayList<>();
        StringBuilder line = new StringBuilder();
        boolean hasMoreLines = true;
        for (long lineNumber = 1; hasMoreLines; lineNumber++) {
            try {
                hasMoreLines = readLine(reader, line);
                // sha256sum starts the line of an escaped name with a backslash.
                String text = line.toString().replaceFirst("^\uFEFF?\\s*\\\\?", "");
                // Two spaces separate a digest from a file name, which may be a digest too.
                if (DIGEST_SERIES.matcher(text).lookingAt()) {
                    throw new IllegalArgumentException("it has several digests; put each on a line of its own");
                }
                String word = text.split("\\s", 2)[0];
                // UTF-16 has a byte-order mark that is no UTF-8, and a NUL beside each digit.
                if (word.contains("\uFFFD") || word.matches("\\p{XDigit}")) {
                    throw new IllegalArgumentException("it has no digest; if the list is UTF-16, save it as UTF-8");
                }
                if (!word.isEmpty()) {
                    digests.add(Digest.parse(word));
                }
            } catch (IllegalArgumentException e) {
                throw new IllegalArgumentException("line %d of stdin: %s".formatted(lineNumber, e.getMessage()), e);
            }
            if (digests.size() > MAX_DIGEST_COUNT) {
                throw new IllegalArgumentException("stdin exceeds the limit of %d digests".formatted(MAX_DIGEST_COUNT));
            }
        }
        return digests;
    }

    /** Unlike {@link BufferedReader#readLine}, bounds the line, and also ends it at the NUL of {@code sha256sum --zero}. Returns false at the end of the input. */
    private static boolean readLine(Reader reader, StringBuilder line) throws IOException {
        line.setLength(0);
        int character;
        while ((character = reader.read()) >= 0 && character != '\n' && character != 0) {
            if (line.append((char) character).length() > MAX_LINE_LENGTH) {
                throw new IllegalArgumentException("it exceeds the limit of %d characters".formatted(MAX_LINE_LENGTH));
            }
        }
        return character >= 0;
    }
}
