package io.epochstore.node.gateway;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.epochstore.client.tree.DirectoryCodec;
import io.epochstore.client.tree.TreeEntry;
import io.epochstore.client.tree.TreeEntry.DirectoryId;
import io.epochstore.client.tree.TreePath;
import io.epochstore.core.Digest;
import io.epochstore.http.HttpException;
import io.epochstore.http.HttpExchange;
import io.epochstore.http.HttpHandler;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.net.URLDecoder;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** {@code GET} and {@code HEAD /tree/SHA256/PATH}: a file or a listing. Symbolic links are followed within the tree. */
record TreeHandler(DirectoryLoader directories, DownloadHandler downloads) implements HttpHandler {
    private static final int MAX_LINK_COUNT = 40;

    /** Bounds the directories that one request reads. A tree has 256 levels at most. */
    private static final int MAX_LOOKUP_COUNT = 1024;

    /** Bounds what a request holds of its links' targets. One target and the request's path have up to 4,096 characters each. */
    private static final int MAX_REMAINING_PATH_LENGTH = 16_384;

    @Override
    public void handleExchange(HttpExchange exchange) {
        Digest digest = ApiErrors.parseDigest(exchange.getPathParameter("digest"));
        exchange.setHeader("x-content-type-options", "nosniff");
        new PathResolution(this, exchange, digest, parsePath(exchange.getPath())).resolveNextName();
    }

    /** Returns the names after {@code /tree/SHA256}. */
    private static TreePath parsePath(String requestPath) {
        try {
            List<String> names = new ArrayList<>();
            for (String segment :
                    Arrays.stream(requestPath.split("/", -1)).skip(3).toList()) {
                // The request line was decoded as ISO 8859-1, and a plus sign means a space only in a query.
                byte[] bytes = URLDecoder.decode(segment.replace("+", "%2B"), ISO_8859_1)
                        .getBytes(ISO_8859_1);
                String name = UTF_8.newDecoder().decode(ByteBuffer.wrap(bytes)).toString();
                // rclone puts "./" before a name with a colon.
                if (!name.isEmpty() && !name.equals(".")) {
                    names.add(name);
                }
            }
            return new TreePath(names);
        } catch (CharacterCodingException e) {
            throw HttpException.createInvalidRequest("invalid path: it is not percent-encoded UTF-8");
        } catch (IllegalArgumentException e) {
            throw HttpException.createInvalidRequest("invalid path: " + e.getMessage());
        }
    }

    /** The walk of one request from the root to its entry. Confined to the loop. */
    private static final class PathResolution {
        private final TreeHandler handler;
        private final HttpExchange exchange;
        private final Digest rootDigest;
        private final TreePath path;

        /** From the root to the current directory. */
        private final List<DirectoryId> ancestors = new ArrayList<>();

        /** The names that are not resolved yet begin at {@link #nameIndex}. Each ends with a slash. */
        private String remainingPath;

        private int nameIndex;
        private int reservedLength;
        private int linkCount;
        private int lookupCount;

        PathResolution(TreeHandler handler, HttpExchange exchange, Digest rootDigest, TreePath path) {
            this.handler = handler;
            this.exchange = exchange;
            this.rootDigest = rootDigest;
            this.path = path;
            remainingPath = path.names().isEmpty() ? "" : path + "/";
            ancestors.add(new DirectoryId(rootDigest, DirectoryLoader.UNKNOWN_SIZE));
        }

        void resolveNextName() {
            String name;
            while ((name = pollName()) != null && List.of("", ".", "..").contains(name)) {
                if (name.equals("..")) {
                    ancestors.removeLast();
                    checkPath(!ancestors.isEmpty(), "a link leads out of the tree");
                }
            }
            if (name == null) {
                sendDirectory();
                return;
            }
            checkPath(++lookupCount <= MAX_LOOKUP_COUNT, "it passes through over " + MAX_LOOKUP_COUNT + " directories");
            String childName = name;
            handler.directories.readDirectory(
                    exchange, ancestors.getLast(), directory -> enterChild(directory.getEntries(), childName));
        }

        private @Nullable String pollName() {
            int endIndex = remainingPath.indexOf('/', nameIndex);
            if (endIndex < 0) {
                return null;
            }
            String name = remainingPath.substring(nameIndex, endIndex);
            nameIndex = endIndex + 1;
            return name;
        }

        private void prependTarget(String target) {
            remainingPath = target + "/" + remainingPath.substring(nameIndex);
            nameIndex = 0;
            checkPath(
                    remainingPath.length() <= MAX_REMAINING_PATH_LENGTH,
                    "its links expand it to over " + MAX_REMAINING_PATH_LENGTH + " characters");
            if (remainingPath.length() > reservedLength) {
                exchange.reserveMemory((long) Character.BYTES * (remainingPath.length() - reservedLength));
                reservedLength = remainingPath.length();
            }
        }

        private void enterChild(List<TreeEntry> entries, String name) {
            switch (DirectoryCodec.findEntry(entries, name)) {
                case null -> throw createNotFound("'%s' does not exist".formatted(name));
                case TreeEntry.File file -> sendFile(file);
                case TreeEntry.Directory directory -> {
                    ancestors.add(directory.id());
                    resolveNextName();
                }
                case TreeEntry.Link link -> {
                    checkPath(!link.target().startsWith("/"), "a link leads out of the tree");
                    checkPath(++linkCount <= MAX_LINK_COUNT, "it passes through over " + MAX_LINK_COUNT + " links");
                    prependTarget(link.target());
                    resolveNextName();
                }
            }
        }

        private void sendFile(TreeEntry.File file) {
            if (nameIndex < remainingPath.length() || exchange.getPath().endsWith("/")) {
                throw createNotFound("'%s' is a file".formatted(file.name()));
            }
            // The content type is never a page's either.
            exchange.setHeader(HttpHeaderNames.CONTENT_SECURITY_POLICY, "default-src 'none'; sandbox")
                    .setHeader("Epochstore-Executable", file.isExecutable());
            handler.downloads.sendBlob(exchange, file.digest(), file.size());
        }

        private void sendDirectory() {
            exchange.setHeader(HttpHeaderNames.VARY, "Accept");
            boolean isJson = TreeListing.isJsonRequested(exchange);
            if (isJson || exchange.getPath().endsWith("/")) {
                new TreeListing(exchange, handler.directories, ancestors.getLast(), rootDigest, path, isJson).start();
                return;
            }
            // The index has relative links. A relative location also holds behind a proxy.
            String name = path.names().isEmpty()
                    ? rootDigest.toString()
                    : path.names().getLast();
            exchange.setHeader(HttpHeaderNames.LOCATION, TreeListing.formatRelativeUrl(name) + "/")
                    .sendEmpty(HttpResponseStatus.MOVED_PERMANENTLY);
        }

        private void checkPath(boolean condition, String cause) {
            if (!condition) {
                throw createNotFound(cause);
            }
        }

        private HttpException createNotFound(String cause) {
            return new HttpException(
                    HttpResponseStatus.NOT_FOUND,
                    "PATH_NOT_FOUND",
                    "the tree has no path '%s': %s".formatted(path, cause));
        }
    }
}
