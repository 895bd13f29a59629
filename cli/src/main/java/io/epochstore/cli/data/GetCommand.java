package io.epochstore.cli.data;

import io.epochstore.cli.common.CommandException;
import io.epochstore.cli.common.ExitCode;
import io.epochstore.cli.common.Output;
import io.epochstore.client.EpochstoreClient;
import io.epochstore.core.Digest;
import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Downloads and verifies a blob. */
@Command(name = "get", description = "Download a blob and verify it.")
public final class GetCommand implements Callable<Integer> {
    @Mixin
    final DataConnection connection = new DataConnection();

    @Mixin
    final Output output = new Output();

    @Parameters(paramLabel = "DIGEST")
    @Nullable
    Digest digest;

    @Option(
            names = {"-o", "--output"},
            paramLabel = "FILE",
            description = "Replaced only by the whole, verified blob. Default: stdout.")
    Path file = PutCommand.STANDARD_STREAM;

    @Override
    public Integer call() throws IOException {
        Digest blobDigest = Objects.requireNonNull(digest);
        boolean isStdout = file.equals(PutCommand.STANDARD_STREAM);
        if (isStdout && output.isJson()) {
            throw new CommandException(ExitCode.USAGE, "--json needs -o FILE, since the blob would be on stdout too");
        }
        try (EpochstoreClient client = connection.createBuilder().build()) {
            if (isStdout) {
                client.get(blobDigest, new FileOutputStream(FileDescriptor.out));
            } else {
                long size = downloadToFile(client, blobDigest);
                if (output.isJson()) {
                    output.printResult(
                            Map.of("digest", blobDigest.toString(), "size", size, "path", file.toString()), () -> "");
                }
            }
        }
        return 0;
    }

    /** A device, pipe or symbolic link is written through, since a rename would replace it. */
    private long downloadToFile(EpochstoreClient client, Digest blobDigest) throws IOException {
        if (!Files.exists(file, LinkOption.NOFOLLOW_LINKS)) {
            return client.get(blobDigest, file);
        }
        if (Files.isRegularFile(file)) {
            return client.get(blobDigest, file.toRealPath());
        }
        try (OutputStream stream = Files.newOutputStream(file)) {
            return client.get(blobDigest, stream);
        }
    }
}
