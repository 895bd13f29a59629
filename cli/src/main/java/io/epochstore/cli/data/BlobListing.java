package io.epochstore.cli.data;

import io.epochstore.cli.common.Connection;
import io.epochstore.cli.common.Parsers;
import io.epochstore.client.ClientConfig;
import io.epochstore.client.EpochstoreClient;
import io.epochstore.client.ListResult;
import io.epochstore.client.OperationFailedException;
import io.epochstore.core.Digest;
import io.epochstore.core.ListedBlob;
import io.epochstore.core.message.ErrorCode;
import io.epochstore.core.runtime.Endpoint;
import java.io.IOException;
import java.io.OutputStream;
import java.io.PrintStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** Prints the blobs of a namespace, one page at a time. */
public final class BlobListing {
    @Option(
            names = "--seed",
            paramLabel = "HOST:PORT",
            split = Parsers.COMMA,
            splitSynopsisLabel = ",",
            description = "The RPC addresses of some storage nodes. A write token then suffices.")
    List<Endpoint> seeds = new ArrayList<>();

    @Option(names = "--timeout", paramLabel = "DURATION", description = "How long a page is retried. Default: 1m.")
    Duration timeout = Duration.ofMinutes(1);

    @Option(
            names = "--after",
            paramLabel = "DIGEST",
            description = "Continue an interrupted listing after this digest.")
    @Nullable
    Digest afterDigest;

    public void printBlobs(Connection connection, String namespaceName, boolean isJson) throws IOException {
        try (EpochstoreClient client = new DataConnection()
                .createBuilder(connection, seeds, 1)
                .timeout(Collections.min(List.of(timeout, ClientConfig.DEFAULT_TIMEOUT)))
                .build()) {
            EpochstoreClient namespace = client.withNamespace(namespaceName);
            if (isJson) {
                printDocument(namespace);
            } else {
                writePages(namespace, System.out, false);
            }
        }
    }

    /** Spools the document, so that a failure prints the error's document alone. */
    private void printDocument(EpochstoreClient namespace) throws IOException {
        Path file = Files.createTempFile("epochstore-blobs-", ".json");
        file.toFile().deleteOnExit();
        try (OutputStream output = Files.newOutputStream(file)) {
            output.write("{\"blobs\": [".getBytes(StandardCharsets.US_ASCII));
            writePages(namespace, output, true);
            output.write("\n]}\n".getBytes(StandardCharsets.US_ASCII));
        }
        Files.copy(file, System.out);
    }

    private void writePages(EpochstoreClient namespace, OutputStream output, boolean isJson) throws IOException {
        Digest nextAfterDigest = afterDigest;
        String separator = "\n";
        do {
            ListResult.Page page = fetchPage(namespace, nextAfterDigest);
            StringBuilder text = new StringBuilder();
            for (ListedBlob blob : page.blobs()) {
                if (isJson) {
                    text.append(separator).append("  {\"digest\": \"").append(blob.digest());
                    text.append("\", \"size\": ").append(blob.size()).append('}');
                    separator = ",\n";
                } else {
                    text.append(blob.digest()).append("  ").append(blob.size()).append('\n');
                }
            }
            output.write(text.toString().getBytes(StandardCharsets.US_ASCII));
            nextAfterDigest = page.nextAfterDigest();
            // Main reports the error of a closed pipe.
        } while (nextAfterDigest != null && !(output instanceof PrintStream stream && stream.checkError()));
    }

    /** A client that has never reached the cluster fails after its own, shorter timeout. */
    private ListResult.Page fetchPage(EpochstoreClient namespace, @Nullable Digest pageAfterDigest) {
        long startNanos = System.nanoTime();
        while (true) {
            try {
                return namespace.listBlobs(pageAfterDigest);
            } catch (OperationFailedException e) {
                if (e.getCode() != ErrorCode.UNAVAILABLE
                        || namespace.findClusterId() == null
                        || System.nanoTime() - startNanos >= timeout.toNanos()) {
                    throw e;
                }
                System.err.println("epochstore: retrying a page: " + e.getMessage());
            }
        }
    }
}
