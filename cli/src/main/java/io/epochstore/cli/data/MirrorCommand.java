package io.epochstore.cli.data;

import io.epochstore.cli.common.CommandException;
import io.epochstore.cli.common.Connection;
import io.epochstore.cli.common.ExitCode;
import io.epochstore.cli.common.Output;
import io.epochstore.cli.common.Parsers;
import io.epochstore.cli.common.PathArguments;
import io.epochstore.client.ClientBuilder;
import io.epochstore.client.EpochstoreClient;
import io.epochstore.client.TemporaryFiles;
import io.epochstore.client.mirror.BlobCollection;
import io.epochstore.client.mirror.BlobDirectory;
import io.epochstore.client.mirror.BlobNamespace;
import io.epochstore.client.mirror.IncompleteMirrorException;
import io.epochstore.client.mirror.Mirror;
import io.epochstore.client.mirror.MirrorProgress;
import io.epochstore.core.runtime.Endpoint;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Copies a namespace to another cluster or a directory, or back. */
@Command(
        name = "mirror",
        description = "Copy the blobs that TARGET lacks from SOURCE. Deletes nothing, and a repeat resumes.",
        footer = {
            "%nExamples:",
            "  epochstore mirror ns:films /backup/films",
            "  epochstore mirror /backup/films ns:films",
            "  epochstore mirror ns:films ns:films --target-seed offsite:7411 \\",
            "    --target-ca-file ca.pem --target-token-file write.token"
        })
public final class MirrorCommand implements Callable<Integer> {
    private static final String NAMESPACE_PREFIX = "ns:";

    @Mixin
    final DataConnection connection = new DataConnection();

    @Mixin
    final Output output = new Output();

    @Parameters(index = "0", paramLabel = "SOURCE", description = "ns:NAME for a namespace, or a mirror's directory.")
    String sourceArgument = "";

    @Parameters(index = "1", paramLabel = "TARGET", description = "ns:NAME, or a new, empty or mirror's directory.")
    String targetArgument = "";

    @Option(
            names = "--rate",
            paramLabel = "SIZE",
            converter = Parsers.ByteCountConverter.class,
            description = "The content to copy in a second, such as 100MiB. Default: 0, for no limit.")
    long bytesPerSecond;

    @Option(names = "--verify", description = "Read all blobs that TARGET has, and copy damaged ones again.")
    boolean shouldVerify;

    @Option(names = "--forward", description = "Send one copy instead of three, which a node of TARGET forwards.")
    boolean forwardsWrites;

    @Option(
            names = "--spool-dir",
            paramLabel = "DIR",
            description = "Holds large blobs on their way between namespaces. Default: ${DEFAULT-VALUE}.")
    Path spoolDirectory = Path.of(System.getProperty("java.io.tmpdir"));

    @Option(names = "--target-dir", paramLabel = "DIR", description = "As --dir, if TARGET is in another cluster.")
    @Nullable
    Path targetDirectory;

    @Option(
            names = "--target-url",
            paramLabel = "URL",
            split = Parsers.COMMA,
            splitSynopsisLabel = ",",
            description = "As --url, if TARGET is in another cluster.")
    @Nullable
    List<String> targetUrls;

    @Option(
            names = "--target-seed",
            paramLabel = "HOST:PORT",
            split = Parsers.COMMA,
            splitSynopsisLabel = ",",
            description = "As --seed, if TARGET is in another cluster.")
    List<Endpoint> targetSeeds = new ArrayList<>();

    @Option(names = "--target-token-file", paramLabel = "FILE", description = "The token for the other cluster.")
    @Nullable
    Path targetTokenFile;

    @Option(names = "--target-ca-file", paramLabel = "FILE", description = "The ca.pem of the other cluster.")
    @Nullable
    Path targetCaFile;

    @Override
    public Integer call() throws IOException {
        checkUsage();
        Runtime.getRuntime().addShutdownHook(new Thread(TemporaryFiles::deleteActiveFiles));
        MirrorProgress totals;
        try (EpochstoreClient sourceClient = isNamespace(sourceArgument)
                        ? connection.createBuilder(Integer.MAX_VALUE).build()
                        : null;
                EpochstoreClient targetClient = isNamespace(targetArgument)
                        ? createTargetBuilder().forwardWrites(forwardsWrites).build()
                        : null;
                MirrorDisplay display = new MirrorDisplay()) {
            BlobCollection source = sourceClient == null
                    ? BlobDirectory.openDirectory(PathArguments.parsePath(sourceArgument))
                    : openNamespace(sourceClient, sourceArgument);
            BlobCollection target = targetClient == null
                    ? BlobDirectory.createDirectory(PathArguments.parsePath(targetArgument))
                    : openNamespace(targetClient, targetArgument);
            totals = new Mirror(source, target, shouldVerify, bytesPerSecond, display).copyBlobs();
        } catch (IncompleteMirrorException e) {
            totals = e.getTotals();
        }
        return reportTotals(totals);
    }

    private int reportTotals(MirrorProgress totals) {
        output.printResult(MirrorDisplay.createDocument(totals), () -> MirrorDisplay.formatTotals(totals));
        return totals.failedBlobCount() + totals.otherFailureCount() == 0 ? 0 : ExitCode.ERROR.getValue();
    }

    private void checkUsage() {
        if (!isNamespace(sourceArgument) && !isNamespace(targetArgument)) {
            throw new CommandException(ExitCode.USAGE, "SOURCE or TARGET must be a namespace, written ns:NAME");
        }
        if (!hasTargetCluster() && (targetTokenFile != null || targetCaFile != null)) {
            throw new CommandException(
                    ExitCode.USAGE,
                    "--target-token-file and --target-ca-file need --target-seed, --target-url or --target-dir");
        }
        if (hasTargetCluster() && !isNamespace(targetArgument)) {
            throw new CommandException(ExitCode.USAGE, "the --target options need a TARGET that is written ns:NAME");
        }
        // It would report a complete backup.
        if (!hasTargetCluster() && sourceArgument.equals(targetArgument)) {
            throw new CommandException(
                    ExitCode.USAGE,
                    "SOURCE and TARGET are the same; name another cluster with --target-seed or --target-url");
        }
    }

    private boolean hasTargetCluster() {
        return targetDirectory != null || targetUrls != null || !targetSeeds.isEmpty();
    }

    private ClientBuilder createTargetBuilder() {
        if (!hasTargetCluster()) {
            return connection.createBuilder(Integer.MAX_VALUE);
        }
        Connection targetConnection =
                connection.connection.selectOtherCluster(targetDirectory, targetUrls, targetTokenFile, targetCaFile);
        return connection.createBuilder(targetConnection, targetSeeds, Integer.MAX_VALUE);
    }

    private BlobNamespace openNamespace(EpochstoreClient client, String argument) {
        return new BlobNamespace(client.withNamespace(argument.substring(NAMESPACE_PREFIX.length())), spoolDirectory);
    }

    private static boolean isNamespace(String argument) {
        return argument.startsWith(NAMESPACE_PREFIX);
    }
}
