package io.epochstore.cli.data;

import io.epochstore.cli.common.CommandException;
import io.epochstore.cli.common.ExitCode;
import io.epochstore.cli.common.Formats;
import io.epochstore.cli.common.Output;
import io.epochstore.client.EpochstoreClient;
import io.epochstore.client.tree.RenewalResult;
import io.epochstore.client.tree.TreeClient;
import io.epochstore.core.Digest;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Extends the retention of blobs or trees, without sending or reading their content. */
@Command(
        name = "renew",
        description = "Retain blobs or trees for another period, and print the digests that are missing.")
public final class RenewCommand implements Callable<Integer> {
    private record RenewalDocument(long checkedBlobCount, List<String> missing, List<String> undecided) {}

    @Mixin
    final DataConnection connection = new DataConnection();

    @Mixin
    final NamespaceOption namespace = new NamespaceOption();

    @Mixin
    final Output output = new Output();

    @Parameters(
            paramLabel = "DIGEST",
            arity = "1..*",
            description = "A digest, or - for the first word of each line of stdin.")
    List<String> arguments = new ArrayList<>();

    @Option(names = "--tree", description = "The digests are trees: also renew all their directories and files.")
    boolean isTree;

    @Override
    public Integer call() throws IOException {
        List<Digest> digests = DigestList.parseArguments(arguments);
        // The program that writes the list may have failed, and the blobs would expire after exit code 0.
        if (digests.isEmpty()) {
            throw new CommandException(ExitCode.USAGE, "stdin has no digest, so nothing was renewed");
        }
        RenewalResult result;
        try (EpochstoreClient client =
                connection.createBuilder(isTree ? Integer.MAX_VALUE : 1).build()) {
            TreeClient trees = new TreeClient(client.withNamespace(namespace.name))
                    .withFailureListener(
                            (name, failure) -> Output.printProgress(TransferDisplay.formatFailure(name, failure)));
            result = isTree ? trees.renewTrees(digests) : trees.renewBlobs(digests);
        }
        List<String> missing = result.missing().stream().map(Digest::toString).toList();
        if (output.isJson() || !missing.isEmpty()) {
            output.printResult(
                    new RenewalDocument(
                            result.checkedBlobCount(),
                            missing,
                            result.undecided().stream().map(Digest::toString).toList()),
                    () -> String.join("\n", missing));
        }
        Output.printProgress("checked %s blobs in namespace %s; %s are missing%s"
                .formatted(
                        Formats.formatCount(result.checkedBlobCount()),
                        namespace.name,
                        Formats.formatCount(missing.size() - result.undecided().size()),
                        result.undecided().isEmpty()
                                ? ""
                                : ", and %s got too few answers; repeat the command"
                                        .formatted(Formats.formatCount(
                                                result.undecided().size()))));
        if (missing.isEmpty()) {
            return 0;
        }
        return (missing.size() == result.undecided().size() ? ExitCode.TIMEOUT : ExitCode.ERROR).getValue();
    }
}
