package io.epochstore.launcher;

import io.epochstore.common.Json;
import io.epochstore.common.PrivateFiles;
import io.epochstore.common.ToolException;
import io.epochstore.core.runtime.Endpoint;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.List;
import java.util.UUID;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;

/**
 * The content of a local cluster's {@code cluster.json}.
 *
 * @param caFile the certificate that clients trust, or null unless the cluster uses TLS
 * @param initialNodeCount the number of nodes that the cluster was created with, which it admits by itself
 */
public record ClusterManifest(
        int formatVersion,
        UUID clusterId,
        String adminToken,
        @Nullable String caFile,
        int rackCount,
        int initialNodeCount,
        ProcessOptions processOptions,
        List<ProcessEntry.Ledger> ledger,
        List<ProcessEntry.Node> nodes) {
    public static final String FILE_NAME = "cluster.json";
    static final int FORMAT_VERSION = 1;

    /** Reads the manifest in {@code directory}, or throws {@link ToolException}. */
    public static ClusterManifest readFrom(Path directory) {
        Path file = directory.resolve(FILE_NAME);
        ClusterManifest manifest;
        try {
            manifest = Json.MAPPER.readValue(Files.readAllBytes(file), ClusterManifest.class);
        } catch (NoSuchFileException e) {
            throw new ToolException(
                    "no cluster in %s; create one with `epochstore cluster start`".formatted(directory));
        } catch (IOException | JacksonException e) {
            throw new ToolException("cannot read " + file, e);
        }
        if (manifest.formatVersion != FORMAT_VERSION) {
            throw new ToolException(
                    "%s has format_version %d, expected %d".formatted(file, manifest.formatVersion, FORMAT_VERSION));
        }
        return manifest;
    }

    void writeTo(Path directory) {
        PrivateFiles.replaceFile(
                directory.resolve(FILE_NAME),
                Json.MAPPER.writerWithDefaultPrettyPrinter().writeValueAsString(this) + "\n");
    }

    /** Returns the cluster's directory as the paths of this manifest name it. */
    Path findDirectory() {
        return Path.of(ledger.getFirst().dataDir()).resolveSibling("");
    }

    /** Moves the paths below {@link #findDirectory} to {@code newDirectory}. */
    ClusterManifest withDirectory(Path newDirectory) {
        Path oldDirectory = findDirectory();
        UnaryOperator<String> relocation = text -> Path.of(text).startsWith(oldDirectory)
                ? newDirectory.resolve(oldDirectory.relativize(Path.of(text))).toString()
                : text;
        return new ClusterManifest(
                formatVersion,
                clusterId,
                adminToken,
                caFile == null ? null : relocation.apply(caFile),
                rackCount,
                initialNodeCount,
                processOptions,
                ledger.stream()
                        .map(member -> member.withDataDir(relocation.apply(member.dataDir())))
                        .toList(),
                nodes.stream()
                        .map(node -> node.withDataDir(relocation.apply(node.dataDir())))
                        .toList());
    }

    /** Returns the ledger members, then the storage nodes. */
    public List<ProcessEntry> listProcesses() {
        return Stream.<ProcessEntry>concat(ledger.stream(), nodes.stream()).toList();
    }

    /** Returns the process with this name, or throws {@link ToolException}. */
    public ProcessEntry getProcess(String name) {
        return listProcesses().stream()
                .filter(process -> process.name().equals(name))
                .findFirst()
                .orElseThrow(() -> new ToolException("unknown process '%s', expected one of %s"
                        .formatted(
                                name,
                                listProcesses().stream().map(ProcessEntry::name).toList())));
    }

    public List<Endpoint> listNodeEndpoints() {
        return nodes.stream().map(ProcessEntry::toEndpoint).toList();
    }

    public List<URI> listAdminUrls() {
        return ledger.stream().map(ProcessEntry.Ledger::adminUrl).toList();
    }

    ClusterManifest withProcesses(List<ProcessEntry.Ledger> newLedger, List<ProcessEntry.Node> newNodes) {
        return new ClusterManifest(
                formatVersion,
                clusterId,
                adminToken,
                caFile,
                rackCount,
                initialNodeCount,
                processOptions,
                newLedger,
                newNodes);
    }

    ClusterManifest withAdminToken(String token) {
        return new ClusterManifest(
                formatVersion, clusterId, token, caFile, rackCount, initialNodeCount, processOptions, ledger, nodes);
    }

    ClusterManifest withPid(String processName, long pid) {
        return withProcesses(
                ledger.stream()
                        .map(member -> member.processName().equals(processName) ? member.withPid(pid) : member)
                        .toList(),
                nodes.stream()
                        .map(node -> node.processName().equals(processName) ? node.withPid(pid) : node)
                        .toList());
    }

    @Override
    public String toString() {
        return "cluster " + clusterId; // The default would print the token.
    }
}
