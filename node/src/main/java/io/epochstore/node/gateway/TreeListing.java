package io.epochstore.node.gateway;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.epochstore.client.tree.EntryDocument;
import io.epochstore.client.tree.TreeEntry;
import io.epochstore.client.tree.TreeEntry.DirectoryId;
import io.epochstore.client.tree.TreePath;
import io.epochstore.core.Digest;
import io.epochstore.core.Names;
import io.epochstore.core.Payload;
import io.epochstore.http.HttpException;
import io.epochstore.http.HttpExchange;
import io.epochstore.http.Json;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.net.URLEncoder;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * The response that lists one directory, as JSON or as an HTML index. It has a {@code Content-Length}, so that no client takes a part for
 * the whole. Each chunk takes the directory from the cache again, so a slow client holds only that chunk.
 */
record TreeListing(
        HttpExchange exchange,
        DirectoryLoader directories,
        DirectoryId id,
        Digest rootDigest,
        TreePath path,
        boolean isJson) {
    private static final int CHUNK_CHARACTERS = 32 << 10;

    /** A chunk ends with a whole row, and a character may take 3 bytes. */
    private static final int MAX_CHUNK_BYTES = 6 * CHUNK_CHARACTERS;

    private static final String SECURITY_POLICY =
            "default-src 'none'; style-src 'unsafe-inline'; frame-ancestors 'none'";

    /** Consecutive rows. The first chunk has the text before them, and the last the text after them. */
    private record Chunk(byte[] content, int endIndex, boolean isLast) {}

    /** The default is HTML, since rclone and wget send no preference. */
    static boolean isJsonRequested(HttpExchange exchange) {
        String format = exchange.findQueryParameter("format");
        if (format == null) {
            String accepted = String.join(",", exchange.listHeaderValues(HttpHeaderNames.ACCEPT))
                    .toLowerCase(Locale.ROOT);
            return accepted.contains("application/json") && !accepted.contains("text/html");
        }
        if (!format.equalsIgnoreCase("json") && !format.equalsIgnoreCase("html")) {
            throw HttpException.createInvalidRequest("invalid format='%.80s', expected json or html".formatted(format));
        }
        return format.equalsIgnoreCase("json");
    }

    /** Encodes every reserved character, so that no name becomes a scheme, query or fragment. */
    static String formatRelativeUrl(String name) {
        return "./" + encodeName(name);
    }

    /**
     * Returns what precedes each link. rclone requests a directory with a colon as {@code ./NAME/}, and skips each link that does not resolve below that exact
     * path. Resolving removes a dot segment, unless it is encoded.
     */
    private String formatLinkPrefix() {
        int dotIndex = exchange.getPath().indexOf("/./");
        if (isJson || dotIndex < 0) {
            return "";
        }
        long depth = Arrays.stream(exchange.getPath().substring(dotIndex).split("/", -1))
                .filter(segment -> !segment.isEmpty() && !segment.equals("."))
                .count();
        List<String> names = path.names();
        return "../".repeat((int) depth) + "%2E/"
                + names.stream()
                        .skip(Math.max(0, names.size() - depth))
                        .map(name -> encodeName(name) + "/")
                        .collect(Collectors.joining());
    }

    private static String encodeName(String name) {
        return URLEncoder.encode(name, UTF_8).replace("+", "%20");
    }

    void start() {
        exchange.reserveMemory(MAX_CHUNK_BYTES);
        runWithDirectory(directory -> {
            List<TreeEntry> entries = directory.getEntries();
            long rowBytes = directory.computeRowBytes(
                    isJson,
                    () -> IntStream.range(0, entries.size())
                            .mapToLong(index -> countBytes(formatRow(entries, index, "")))
                            .sum());
            long contentLength = countBytes(formatHead())
                    + rowBytes
                    + (long) entries.size() * formatLinkPrefix().length()
                    + countBytes(formatTail());
            Chunk firstChunk = formatChunk(entries, 0);
            return () -> beginResponse(firstChunk, contentLength);
        });
    }

    private static long countBytes(String text) {
        return text.getBytes(UTF_8).length;
    }

    private void beginResponse(Chunk firstChunk, long contentLength) {
        exchange.setHeader(HttpHeaderNames.CONTENT_TYPE, isJson ? "application/json" : "text/html; charset=utf-8")
                .setHeader(HttpHeaderNames.CONTENT_SECURITY_POLICY, SECURITY_POLICY);
        if (exchange.getMethod().equals(HttpMethod.HEAD)) {
            exchange.sendHead(HttpResponseStatus.OK, contentLength);
        } else {
            exchange.beginResponse(HttpResponseStatus.OK, contentLength);
            sendChunk(firstChunk);
        }
    }

    private void sendChunk(Chunk chunk) {
        int endIndex = chunk.endIndex;
        exchange.writeContent(
                new Payload(chunk.content),
                chunk.isLast
                        ? exchange::endResponse
                        : () -> runWithDirectory(directory -> {
                            Chunk nextChunk = formatChunk(directory.getEntries(), endIndex);
                            return () -> sendChunk(nextChunk);
                        }));
    }

    /** Runs {@code step} on a worker thread, unless the client has left by then, and then what it returns on the loop. */
    private void runWithDirectory(Function<CachedDirectory, Runnable> step) {
        directories.readDirectory(
                exchange,
                id,
                directory ->
                        new OffLoopExchange(directories.loop(), exchange).runFinalStep(() -> step.apply(directory)));
    }

    private Chunk formatChunk(List<TreeEntry> entries, int startIndex) {
        StringBuilder text = new StringBuilder(startIndex == 0 ? formatHead() : "");
        String linkPrefix = formatLinkPrefix();
        int index = startIndex;
        while (index < entries.size() && (index == startIndex || text.length() < CHUNK_CHARACTERS)) {
            text.append(formatRow(entries, index++, linkPrefix));
        }
        boolean isLast = index == entries.size();
        if (isLast) {
            text.append(formatTail());
        }
        return new Chunk(text.toString().getBytes(UTF_8), index, isLast);
    }

    private String formatRow(List<TreeEntry> entries, int index, String linkPrefix) {
        TreeEntry entry = entries.get(index);
        return isJson
                ? (index == 0 ? "\n" : ",\n") + Json.MAPPER.writeValueAsString(EntryDocument.describeEntry("", entry))
                : formatRow(entry, linkPrefix);
    }

    private String formatTail() {
        return isJson ? "\n]}\n" : "</table>\n";
    }

    private String formatHead() {
        if (isJson) {
            return "{\"digest\":\"" + id.digest() + "\",\"entries\":[";
        }
        return """
                <!DOCTYPE html>
                <html lang="en">
                <meta charset="utf-8">
                <meta name="viewport" content="width=device-width">
                <title>%1$s</title>
                <style>
                :root { color-scheme: light dark; font-family: system-ui, sans-serif }
                td, th { padding: 0.1em 2em 0.1em 0; text-align: left; white-space: pre-wrap }
                td + td, th + th { text-align: right; font-variant-numeric: tabular-nums }
                </style>
                <h1>%1$s</h1>
                <p>Tree <code>%2$s</code></p>
                <table>
                <tr><th>Name<th>Bytes
                """.formatted(escapeHtml("/" + path), rootDigest)
                + (path.names().isEmpty() ? "" : "<tr><td><a href=\"../\">../</a><td>\n");
    }

    /** rclone skips a URL with a query. It would otherwise copy a link's cycle, or a directory's index as a file. */
    private static String formatRow(TreeEntry entry, String linkPrefix) {
        String start = "<tr><td><a href=\"" + linkPrefix + formatRelativeUrl(entry.name());
        String label = "\">" + escapeHtml(entry.formatName()) + "</a>";
        return switch (entry) {
            case TreeEntry.File file -> start + label + "<td>" + file.size() + "\n";
            case TreeEntry.Directory _ -> start + "/" + label + "<td>\n";
            case TreeEntry.Link link -> start + "?link" + label + " → " + escapeHtml(link.target()) + "<td>\n";
        };
    }

    /** For an element's text. A control character could hide or reorder a name. */
    private static String escapeHtml(String text) {
        return Names.CONTROL_CHARACTER
                .matcher(text)
                .replaceAll("\uFFFD")
                .replace("&", "&amp;")
                .replace("<", "&lt;")
                .replace(">", "&gt;");
    }
}
