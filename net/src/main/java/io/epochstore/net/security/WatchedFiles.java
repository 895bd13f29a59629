package io.epochstore.net.security;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A value that is parsed from files, and again when they change. While they are not valid, it stays as it was. Thread-safe. */
final class WatchedFiles<T> {
    interface Parser<T> {
        /** Throws {@link IllegalArgumentException} if the content is not valid. */
        T parseFiles(List<CredentialFile> files) throws IOException;
    }

    private static final Logger LOG = LoggerFactory.getLogger(WatchedFiles.class);

    private final List<Path> paths;
    private final Parser<T> parser;
    private List<CredentialFile> loadedFiles;
    private List<CredentialFile> lastReadFiles;
    private volatile T value;
    private volatile @Nullable String error;

    WatchedFiles(Parser<T> parser, Path... paths) throws IOException {
        this.paths = List.of(paths);
        this.parser = parser;
        loadedFiles = readFiles(this.paths);
        lastReadFiles = loadedFiles;
        value = parser.parseFiles(loadedFiles);
    }

    T getValue() {
        return value;
    }

    boolean hasError() {
        return error != null;
    }

    /**
     * Reads the files, and parses them if they have changed.
     *
     * @param requiresStableContent whether the previous call must have read the same, since a partly copied file may be valid
     */
    synchronized void reloadFiles(boolean requiresStableContent) {
        try {
            List<CredentialFile> files = readFiles(paths);
            boolean isStable = files.equals(lastReadFiles);
            lastReadFiles = files;
            if (requiresStableContent && !isStable) {
                return;
            }
            if (!files.equals(loadedFiles)) {
                value = parser.parseFiles(files);
                loadedFiles = files;
                LOG.info("reloaded {}", paths);
            }
            error = null;
        } catch (IOException | RuntimeException e) {
            if (!e.toString().equals(error)) {
                LOG.error("cannot reload {}, so the previous content stays in use: {}", paths, e.getMessage());
            }
            error = e.toString();
        }
    }

    private static List<CredentialFile> readFiles(List<Path> paths) throws IOException {
        List<CredentialFile> files = new ArrayList<>();
        for (Path path : paths) {
            files.add(CredentialFile.readFile(path));
        }
        return files;
    }
}
