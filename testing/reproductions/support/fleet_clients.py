"""Runs separate Java clients, each with default options and a fixed open-loop rate, behind a ClientLink."""

import json
import subprocess
import time
from pathlib import Path

from fleet_cluster import fail_setup, log_event

SOURCE = r"""
import io.epochstore.client.*;
import io.epochstore.core.Digest;
import java.nio.file.*;
import java.util.*;
import java.util.concurrent.*;
import java.util.concurrent.atomic.*;

/** Each input line, `start COUNT INTERVAL_MS OPS_PER_S`, `surge OPS_PER_S SECONDS` or `stats`, gets one output line. */
public class FleetClients {
    static final List<Digest> savedDigests = Collections.synchronizedList(new ArrayList<>());
    static final Map<String, LongAdder> counters = new ConcurrentHashMap<>();
    static final List<EpochstoreClient> clients = new ArrayList<>();
    static final int SMALL_BLOB_BYTES = 500, MAX_LARGER_BLOB_COUNT = 1000;
    static volatile String lastError = "";
    static int readBlobBytes;

    static void recordResult(String kind, Throwable error) {
        counters.computeIfAbsent(kind + (error == null ? "_ok" : "_failed"), _ -> new LongAdder()).increment();
        if (error != null) {
            lastError = String.valueOf(error.getMessage()).replaceAll("[\"\\\\\n]", " ");
        }
    }

    static void startOperation(EpochstoreClient client) {
        var random = ThreadLocalRandom.current();
        boolean isPreload = savedDigests.size() < (readBlobBytes > SMALL_BLOB_BYTES ? MAX_LARGER_BLOB_COUNT : 1);
        if (isPreload || random.nextInt(9) == 0) {
            byte[] content = new byte[isPreload ? readBlobBytes : SMALL_BLOB_BYTES];
            random.nextBytes(content);
            Digest digest = Digest.compute(content);
            client.putAsync(digest, content).whenComplete((_, error) -> {
                if (error == null && content.length == readBlobBytes) {
                    savedDigests.add(digest);
                }
                recordResult("put", error);
            });
        } else {
            client.getAsync(savedDigests.get(random.nextInt(savedDigests.size()))).whenComplete((_, error) -> recordResult("get", error));
        }
    }

    public static void main(String[] arguments) throws Exception {
        readBlobBytes = Integer.parseInt(arguments[3]);
        var scheduler = Executors.newScheduledThreadPool(1);
        var input = new Scanner(System.in);
        while (input.hasNext()) {
            String command = input.next();
            if (command.equals("surge")) {
                int opsPerSecond = input.nextInt(), durationSeconds = input.nextInt();
                var surge = scheduler.scheduleAtFixedRate(
                        () -> startOperation(clients.get(ThreadLocalRandom.current().nextInt(clients.size()))),
                        0, 1_000_000 / opsPerSecond, TimeUnit.MICROSECONDS);
                Thread.sleep(1000L * durationSeconds);
                surge.cancel(false);
            } else if (command.equals("start")) {
                int count = input.nextInt(), intervalMillis = input.nextInt(), opsPerSecond = input.nextInt();
                for (int index = 0; index < count; index++) {
                    EpochstoreClient client = EpochstoreClient.builder().seeds(arguments[2].split(","))
                            .credentials(Path.of(arguments[0]), Files.readString(Path.of(arguments[1])).strip()).build();
                    clients.add(client);
                    scheduler.scheduleAtFixedRate(() -> startOperation(client), 0, 1_000_000 / opsPerSecond, TimeUnit.MICROSECONDS);
                    Thread.sleep(intervalMillis);
                }
            }
            var line = new StringBuilder("{");
            for (String key : List.of("put_ok", "put_failed", "get_ok", "get_failed")) {
                line.append("\"%s\": %d, ".formatted(key, counters.computeIfAbsent(key, _ -> new LongAdder()).sumThenReset()));
            }
            System.out.println(line + "\"last_error\": \"" + lastError + "\"}");
            lastError = "";
        }
        System.exit(0);
    }
}
"""


class Clients:
    def __init__(self, fleet, link, name="clients", read_blob_bytes=500):
        self.fleet, self.link, self.name = fleet, link, name
        server_command = Path(f"/proc/{fleet.processes['ledger-1'].pid}/cmdline").read_text().split("\0")
        library_directory = Path(server_command[server_command.index("-jar") + 1]).parent
        source_file = fleet.directory / "FleetClients.java"
        source_file.write_text(SOURCE)
        seeds = ",".join(f"{fleet.address}:{port + 1}" for port in list(fleet.node_ports.values())[-1::-4][:3])
        self.process = fleet.processes[name] = subprocess.Popen(
            [
                *link.prefix,
                server_command[0],
                "-Xms2g",
                "-Xmx6g",
                "--enable-native-access=ALL-UNNAMED",
                "-cp",
                f"{library_directory}/*",
                source_file,
                fleet.directory / "secrets/ca.pem",
                fleet.directory / "secrets/write.token",
                seeds,
                str(read_blob_bytes),
            ],
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            stderr=open(fleet.directory / f"{name}.log", "a"),
            text=True,
            start_new_session=True,
        )

    def send_command(self, command):
        print(command, file=self.process.stdin, flush=True)
        line = self.process.stdout.readline()
        if not line:
            fail_setup("the clients have exited: " + (self.fleet.directory / f"{self.name}.log").read_text()[-800:])
        return json.loads(line)

    def start_clients(self, count, interval_ms, ops_per_s):
        return self.send_command(f"start {count} {interval_ms} {ops_per_s}")

    def measure_window(self, label, duration_s=10):
        """Returns the results that arrive in the next duration_s, and the link's mean rate as `link_mbit`."""
        self.send_command("stats")
        start_bytes, start_cpu_s = self.link.read_sent_bytes(), self.fleet.read_cpu_seconds(*self.fleet.processes)
        time.sleep(duration_s)
        window = {
            "link_mbit": round((self.link.read_sent_bytes() - start_bytes) * 8 / 1e6 / duration_s, 1),
            "cores": round((self.fleet.read_cpu_seconds(*self.fleet.processes) - start_cpu_s) / duration_s, 1),
            **self.send_command("stats"),
        }
        status = self.fleet.get_json("/v1/cluster")
        log_event(
            f"{label}:"
            f" epoch={status.get('epoch')} health={status.get('health')} unsettled={status.get('unsettled_partitions')} "
            + " ".join(f"{key}={value}" for key, value in window.items())
        )
        return window

    def stop_clients(self):
        self.fleet.signal_processes(9, self.name)
