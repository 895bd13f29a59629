package io.epochstore.cli.training;

import com.sun.net.httpserver.HttpServer;
import io.epochstore.cli.Main;
import io.epochstore.common.PrivateFiles;
import io.epochstore.core.Digest;
import io.epochstore.launcher.ClusterManifest;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;

/**
 * The training run of the short commands' ahead-of-time cache, which {@code bin/epochstore} creates. It runs the common commands
 * against a server of its own that returns one fixed document, so that their classes are loaded and linked.
 */
public final class CommandTraining {
    private static final byte[] DOCUMENT = """
            {"id": 1, "state": "done", "epoch": 1, "ledger": {}, "entries": [{}], "operations": [{}],
             "nodes": [{"name": "node-1", "state": "ACTIVE", "health": "UP"}]}""".getBytes(StandardCharsets.UTF_8);

    private CommandTraining() {}

    public static void main(String[] arguments) throws IOException {
        HttpServer server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        server.createContext("/", exchange -> {
            exchange.sendResponseHeaders(200, DOCUMENT.length);
            exchange.getResponseBody().write(DOCUMENT);
            exchange.close();
        });
        server.start();
        String address = "127.0.0.1:" + server.getAddress().getPort();
        Path directory = Files.createTempDirectory("epochstore-training-");
        try {
            Path file = Files.writeString(directory.resolve("token"), "training");
            Files.writeString(directory.resolve(ClusterManifest.FILE_NAME), """
                    {"format_version": 1, "admin_token": "training", "process_options": {},
                     "ledger": [{"name": "ledger-1", "admin_url": "http://%s"}],
                     "nodes": [{"name": "node-1", "process_name": "node-1", "http_url": "http://%1$s", "rpc_address": "%1$s"}]}""".formatted(address));
            for (String command : List.of(
                    "status", "history", "node list", "node drain node-1 --json", "operation list", "cluster list")) {
                runCommand(directory, command.split(" ", -1));
            }
            runCommand(directory, "put", file.toString(), "--timeout=1s");
            runCommand(directory, "put", "--tree", directory.toString(), "--timeout=100ms");
            runCommand(directory, "get", "0".repeat(2 * Digest.BYTE_COUNT), "--timeout=100ms");
            // Not the help of all commands: every start would then verify the signed jars that `credentials` uses, in
            // 0.2 s.
            runCommand(directory, "put", "--help");
        } finally {
            server.stop(0);
            PrivateFiles.deleteTree(directory);
        }
    }

    private static void runCommand(Path clusterDirectory, String... words) {
        String[] arguments = Stream.concat(Stream.of(words), Stream.of("--dir=" + clusterDirectory))
                .toArray(String[]::new);
        Main.createCommandLine(arguments).execute(arguments);
    }
}
