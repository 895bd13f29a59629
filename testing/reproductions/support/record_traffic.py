"""Traffic through HTTP, gRPC, cache entries and the Java client. Every request and answer goes to a record file."""
import itertools
import json
import multiprocessing
import os
import queue
import random
import subprocess
import sys
import threading
import time
import traceback
import uuid
from typing import NamedTuple

from record_cluster import FIRST_GROUP_ID, LAUNCHER, MIB, Response, compute_digest, list_ports, run_tool
from lib.signals import ServerProcess

POOL_BYTES, TABLE_ROW_COUNT = 48 * MIB, 1 << 20
HOT_LARGE_FRACTION = float(os.environ.get("HOT_LARGE_FRACTION", 0))  # The share of one large blob in a burst of 3 s.
JAVA_SOURCE = r"""
import io.epochstore.client.*;
import io.epochstore.core.Digest;
import java.io.*;
import java.nio.ByteBuffer;
import java.nio.file.*;
import java.security.MessageDigest;
import java.util.*;
import java.util.concurrent.*;
import java.util.stream.Collectors;

/** Executes lines of "ID CLIENT[@NAMESPACE] COMMAND ARGUMENTS..." from stdin, and prints "ID OUTCOME VALUE". */
public final class RecordClient {
    static byte[] pool;
    static Path directory;

    public static void main(String[] arguments) throws Exception {
        directory = Path.of(arguments[0]);
        pool = Files.readAllBytes(directory.resolve("pool"));
        var clients = new ConcurrentHashMap<String, EpochstoreClient>();
        var executor = Executors.newCachedThreadPool();
        String token = Files.exists(directory.resolve("secrets")) ? Files.readString(directory.resolve("secrets/write.token")).trim() : null;
        System.out.println("started");
        new BufferedReader(new InputStreamReader(System.in)).lines().forEach(line -> executor.execute(() -> {
            String[] fields = line.split(" ");
            String[] names = fields[1].split("@");
            var client = clients.computeIfAbsent(names[0], key -> {
                var builder = EpochstoreClient.builder().seeds(arguments[2].split(",")).forwardWrites(Boolean.parseBoolean(arguments[1]));
                return (token == null ? builder : builder.credentials(directory.resolve("secrets/ca.pem"), token)).build();
            });
            System.out.println(fields[0] + " " + executeCommand(names.length > 1 ? client.withNamespace(names[1]) : client, fields));
            if (fields[1].startsWith("new")) clients.remove(fields[1]).close();
        }));
        System.exit(0);
    }

    static String computeDigest(byte[] content) throws Exception {
        return HexFormat.of().formatHex(MessageDigest.getInstance("SHA-256").digest(content));
    }

    static byte[] generateContent(String[] fields) {
        long id = Long.parseLong(fields[3]);
        int size = Integer.parseInt(fields[4]), offset = (int) (id % (1 << 20));
        byte[] content = Arrays.copyOfRange(pool, offset, offset + size);
        System.arraycopy(ByteBuffer.allocate(8).putLong(id).array(), 0, content, 0, Math.min(8, size));
        return content;
    }

    static String executeCommand(EpochstoreClient client, String[] fields) {
        Path file = directory.resolve("file-" + UUID.randomUUID());
        try {
            return "ok " + switch (fields[2]) {
                case "put" -> client.put(generateContent(fields)).digest();
                case "put_file" -> client.put(Files.write(file, generateContent(fields))).digest();
                case "get" -> computeDigest(client.get(Digest.parse(fields[3])));
                case "get_file" -> {
                    client.get(Digest.parse(fields[3]), file);
                    yield computeDigest(Files.readAllBytes(file));
                }
                case "get_stream" -> {
                    var output = new ByteArrayOutputStream();
                    client.get(Digest.parse(fields[3]), output);
                    yield computeDigest(output.toByteArray());
                }
                case "range" -> computeDigest(client.getRange(Digest.parse(fields[3]), Long.parseLong(fields[4]), Long.parseLong(fields[5])));
                case "head" -> client.getSize(Digest.parse(fields[3]));
                default -> {
                    var digests = Arrays.stream(fields[3].split(",")).map(Digest::parse).toList();
                    var result = fields[2].equals("verify") ? client.findMissing(digests, Evidence.CONTENT) : client.findMissing(digests, Evidence.INDEX);
                    yield digests.stream().map(digest -> result.undecided().contains(digest) ? (result.missing().contains(digest) ? "undecided" : "inconsistent")
                            : result.missing().contains(digest) ? "not_found" : "ok").collect(Collectors.joining(","));
                }
            };
        } catch (BlobNotFoundException error) {
            return "not_found -";
        } catch (OperationFailedException error) {
            return "error " + (error.getCode() + ":" + error.getMessage()).replaceAll("\\s", "_");
        } catch (Throwable error) {
            return "exception " + error.toString().replaceAll("\\s", "_");
        } finally {
            if (fields[2].endsWith("file")) file.toFile().delete();
        }
    }
}
"""


class Blob(NamedTuple):
    id: int
    size: int
    digest: str


class SharedTable:
    """An append-only list of blobs in shared memory."""

    def __init__(self):
        self.count, self.rows = multiprocessing.Value("q", 0), multiprocessing.RawArray("c", 48 * TABLE_ROW_COUNT)

    def append_blob(self, blob):
        with self.count.get_lock():
            index = self.count.value
            self.rows[48 * index : 48 * index + 48] = (
                blob.id.to_bytes(8, "big") + blob.size.to_bytes(8, "big") + bytes.fromhex(blob.digest)
            )
            self.count.value = index + 1

    def get_blob(self, index):
        row = self.rows[48 * index : 48 * index + 48]
        return Blob(int.from_bytes(row[:8], "big"), int.from_bytes(row[8:16], "big"), row[16:].hex())

    def list_blobs(self):
        return [self.get_blob(index) for index in range(self.count.value)]

    def choose_blob(self, newest_count=TABLE_ROW_COUNT):
        count = self.count.value
        return self.get_blob(random.randrange(max(0, count - newest_count), count)) if count else None


class Traffic:
    def __init__(self, cluster, output_directory, bytes_per_second=1.2 * MIB):
        self.cluster, self.output_directory, self.bytes_per_second = cluster, output_directory, bytes_per_second
        self.pool = os.urandom(POOL_BYTES)
        (cluster.directory / "pool").write_bytes(self.pool)
        self.attempted, self.saved, self.large = SharedTable(), SharedTable(), SharedTable()
        self.is_stopped, self.large_bytes = multiprocessing.RawValue("b", 0), multiprocessing.RawValue("q", 0)
        self.gateway_flags, self.highest_epoch = multiprocessing.RawArray("b", 128), multiprocessing.RawValue("q", 0)
        self.start_time, self.local, self.threads, self.workers = time.monotonic(), threading.local(), [], []
        self.record_descriptor = os.open(
            output_directory / "record.jsonl", os.O_WRONLY | os.O_CREAT | os.O_APPEND | os.O_TRUNC
        )

    def record_event(self, kind, start=None, **fields):
        end = time.monotonic()
        os.write(
            self.record_descriptor,
            (
                json.dumps({"kind": kind, "start": start or end, "end": end, **fields}, separators=(",", ":")) + "\n"
            ).encode(),
        )

    def start_thread(self, interval_s, step, *arguments):
        def repeat_step():
            while not self.is_stopped.value:
                try:
                    step(*arguments)
                except Exception:
                    self.record_event("recorder_error", message=traceback.format_exc()[-500:])
                deadline = time.monotonic() + interval_s * random.uniform(0.5, 1.5)
                while not self.is_stopped.value and (remaining_s := deadline - time.monotonic()) > 0:
                    time.sleep(min(remaining_s, 0.5))

        self.threads.append(threading.Thread(target=repeat_step, daemon=True))
        self.threads[-1].start()

    def start_worker(self, setup):
        def run_worker():
            random.seed()
            self.threads = []
            setup()
            for thread in self.threads:
                thread.join()
            os._exit(0)

        self.workers.append(multiprocessing.Process(target=run_worker, daemon=True))
        self.workers[-1].start()

    def start_load(self, interval_s):
        schema_directory = LAUNCHER.parents[1] / "reapi/src/main/protobuf"
        run_tool(
            sys.executable,
            "-m",
            "grpc_tools.protoc",
            f"-I{schema_directory}",
            f"--python_out={self.cluster.directory}",
            f"--grpc_python_out={self.cluster.directory}",
            *schema_directory.glob("*/*.proto"),
        )
        (self.cluster.directory / "RecordClient.java").write_text(JAVA_SOURCE)
        self.start_worker(
            lambda: [self.start_thread(interval_s, self.run_step, HttpInterface(self)) for _ in range(10)]
        )
        self.start_worker(lambda: self.start_grpc_threads(interval_s))
        for name in ("client-1", "client-2"):
            process = self.launch_java_client(name)
            self.start_worker(lambda: self.start_java_threads(name, process, interval_s))

    def start_grpc_threads(self, interval_s):
        interface = GrpcInterface(self)
        for _ in range(5):
            self.start_thread(interval_s, self.run_step, interface)
            self.start_thread(interval_s, self.run_cache_step, HttpInterface(self), interface)

    def launch_java_client(self, name):
        lib_directory = max(LAUNCHER.parents[1].glob(".build/lib-*"), key=os.path.getmtime)
        java = os.readlink(f"/proc/{self.cluster.processes[self.cluster.members[0]].pid}/exe")
        with open(self.cluster.directory / f"{name}.log", "a") as log_file:
            self.cluster.processes[name] = ServerProcess(
                [
                    java,
                    "--enable-native-access=ALL-UNNAMED",
                    "-Xmx700m",
                    "-Xms100m",
                    "-XX:+UseSerialGC",
                    "-XX:CICompilerCount=2",
                    "-cp",
                    f"{lib_directory}/*",
                    self.cluster.directory / "RecordClient.java",
                    self.cluster.directory,
                    str(name == "client-2"),
                    ",".join(f"127.0.0.1:{list_ports(node)[1]}" for node in self.cluster.racks),
                ],
                stdin=subprocess.PIPE,
                stdout=subprocess.PIPE,
                stderr=log_file,
                group=FIRST_GROUP_ID + list_ports(name)[0],
            )
        return self.cluster.processes[name]

    @staticmethod
    def start_reply_reader(process):
        """Returns the queues that receive a Java client's replies, by request ID."""
        replies = {}

        def read_replies():
            for line in process.stdout:
                request_id, *fields = line.decode().split() or [""]
                if request_id in replies:
                    replies.pop(request_id).put(fields)

        process.stdout.readline()  # The JVM's start must not count as the latency of its first requests.
        threading.Thread(target=read_replies, daemon=True).start()
        return replies

    def start_java_threads(self, name, process, interval_s):
        replies, request_ids = self.start_reply_reader(process), itertools.count()
        # The idle instance has a stale placement, and a new one has none.
        for instance, interval in [("busy", interval_s)] * 7 + [("idle", 12), ("new", 3)]:
            self.start_thread(
                interval, self.run_step, JavaInterface(self, name, process, replies, request_ids, instance)
            )

    def stop_load(self):
        self.is_stopped.value = 1
        for worker in self.workers + self.threads:
            worker.join(130)

    def set_gateways(self, names):
        numbers = {int(name.split("-")[1]) for name in names}
        self.gateway_flags[:] = [number in numbers for number in range(128)]

    def choose_gateway(self):
        return f"node-{random.choice([number for number, flag in enumerate(self.gateway_flags[:]) if flag] or [1])}"

    def generate_content(self, blob):
        return blob.id.to_bytes(8, "big")[: blob.size] + self.pool[blob.id % MIB + 8 : blob.id % MIB + blob.size]

    def create_blob(self, size=None, max_size=40 * MIB):
        if size is None:
            draw = random.random()
            size = random.choice([0, 1, 7, 9]) if draw < 0.01 else int(2 ** random.uniform(4, 13))
            if draw > 0.96 and self.large_bytes.value < self.bytes_per_second * (time.monotonic() - self.start_time):
                size = min(
                    max_size,
                    random.choices(
                        [
                            random.choice([65536, 262144, MIB, 2 * MIB]) + random.randint(-1, 1),
                            int(2 ** random.uniform(14, 22)),
                            8 * MIB + random.randint(-1, 1),
                            random.randint(9 * MIB, 40 * MIB),
                        ],
                        [30, 66, 2, 2],
                    )[0],
                )
                self.large_bytes.value += size
        blob = Blob(random.getrandbits(63), size, "")
        return blob._replace(digest=compute_digest(self.generate_content(blob)))

    def choose_blob(self, max_size=POOL_BYTES):
        draw, large_count = random.random(), self.large.count.value
        if large_count and random.random() < HOT_LARGE_FRACTION and time.monotonic() % 12 < 3:
            blob = self.large.get_blob((large_count - 1) // 4 * 4)
        elif draw < 0.25 and self.saved.count.value:  # The hot blobs change every 1,024 writes.
            blob = self.saved.get_blob(
                max(0, (self.saved.count.value - 1) // 1024 * 1024 - min(20, int(random.paretovariate(1))))
            )
            blob = blob if blob.size < 3 * MIB else None
        else:
            blob = (
                self.saved.choose_blob()
                if draw < 0.6
                else (
                    self.saved.choose_blob(30)
                    if draw < 0.78
                    else (
                        self.large.choose_blob(6)
                        if draw < 0.785
                        else (
                            self.attempted.choose_blob(8)
                            if draw < 0.88
                            else self.attempted.choose_blob()
                            if draw < 0.92
                            else None
                        )
                    )
                )
            )
        return blob if blob and blob.size <= max_size else self.create_blob(random.randint(16, 3000))

    def write_blobs(self, interface, blobs):
        for blob in blobs:
            self.attempted.append_blob(blob)
        start = time.monotonic()
        for blob, result in zip(blobs, interface.put_blobs(blobs)):
            self.record_event("put", start, via=interface.name, digest=blob.digest, size=blob.size, **result)
            if result["outcome"] == "ok":
                self.saved.append_blob(blob)
                if blob.size > MIB:
                    self.large.append_blob(blob)

    def read_blob(self, interface, blob, kind):
        first, length, expected = 0, 0, str(blob.size) if kind == "head" else blob.digest
        if kind == "range":
            first, last = sorted(
                min(
                    blob.size - 1,
                    random.choice([random.randrange(blob.size)] * 4 + [0, blob.size, 65535, 65536, MIB - 1, MIB]),
                )
                for _ in range(2)
            )
            length = last - first + 1
            expected = compute_digest(self.generate_content(blob)[first : last + 1])
        start = time.monotonic()
        result = interface.read_blob(blob, kind, first, length)
        self.record_event(
            kind, start, via=interface.name, digest=blob.digest, size=blob.size, expected=expected[:16], **result
        )
        return result["outcome"]

    def run_step(self, interface):
        draw = random.random()
        if draw < 0.25:
            blob = (
                self.attempted.choose_blob(2) if draw < 0.03 else self.choose_blob() if draw < 0.05 else None
            ) or self.create_blob()
            others = (
                [random.choice([self.create_blob, self.choose_blob])(max_size=200_000) for _ in range(3)]
                if interface.name == "grpc" and blob.size < MIB and draw < 0.08
                else []
            )
            self.write_blobs(interface, [blob, *others, *others[:1]])
            self.read_blob(interface, blob, "get")
        elif draw < 0.31:
            blobs, start = [self.choose_blob() for _ in range(random.choice([1, 3, 12]))], time.monotonic()
            for blob, result in zip(blobs, interface.check_existence(blobs, draw < 0.27)):
                self.record_event("exists", start, via=interface.name, digest=blob.digest, size=blob.size, **result)
        elif draw < 0.36 and hasattr(interface, "send_special_request"):
            interface.send_special_request()
        else:
            blob = self.choose_blob()
            self.read_blob(
                interface,
                blob,
                random.choice(["get"] * 3 + ["head"] * (interface.name != "grpc") + ["range"] * (blob.size > 0)),
            )

    def run_cache_step(self, http_interface, grpc_interface):
        """Keys below 20 are hot. The first 8 bytes of a value identify its write."""
        draw, number, start = random.random(), random.randrange(random.choice([20, 1500])), time.monotonic()
        if random.random() < 0.25:
            return grpc_interface.run_action_step(http_interface, number, draw < 0.3)
        key = f"key-{number}"
        if draw < 0.3:
            size = (
                int(2 ** random.uniform(15, 21.6))
                if random.random() < (0.1 if number < 20 else 0.02)
                else random.randint(8, 5000)
            )
            blob = self.create_blob(random.choice([size] * 8 + [65536, MIB] * (size > 5000)))
            content = self.generate_content(blob)
            _, result = http_interface.send_request("PUT", f"/cache/{key}", iter([content]) if draw < 0.05 else content)
            self.record_event("cache_put", start, key=key, value=blob.digest[:16], size=blob.size, **result)
        elif draw < 0.33:
            self.record_event(
                "cache_put", start, key=key, value=None, **http_interface.send_request("DELETE", f"/cache/{key}")[1]
            )
        else:
            response, result = http_interface.send_request("GET", f"/cache/{key}")
            self.record_event(
                "cache_get",
                start,
                key=key,
                value=compute_digest(response.body)[:16] if response.status == 200 else None,
                **result,
            )


class HttpInterface:
    name = "http"

    def __init__(self, traffic):
        self.traffic, self.cluster, self.connections = traffic, traffic.cluster, {}
        self.path_prefix = ""

    def select_namespace(self, namespace):
        self.path_prefix = f"/ns/{namespace}"

    def describe_response(self, gateway, method, response):
        status = response.status
        result = {
            "process": gateway,
            "status": status,
            "outcome": "ok" if status in (200, 201, 206) else "not_found" if status == 404 else "error",
        }
        if "epochstore-epoch" in response.headers:
            result["epoch"] = int(response.headers["epochstore-epoch"])
            self.traffic.highest_epoch.value = max(self.traffic.highest_epoch.value, result["epoch"])
        if status <= 0 or status >= 400:
            result |= {
                "message": response.body[:500].decode("latin-1") if method != "HEAD" or status <= 0 else None,
                "cache_control": response.headers.get("cache-control"),
            }
        return result

    def send_request(self, method, path, body=None, headers=None, gateway=None):
        gateway = gateway or self.traffic.choose_gateway()
        connection, last_time = self.connections.get(gateway) or (self.cluster.open_connection(gateway, 30), 0)
        if time.monotonic() - last_time > 0.7:  # A longer idle time could span a restart.
            connection.close()
        response = self.cluster.send_request(
            gateway, method, self.path_prefix + path, body, headers, connection=connection
        )
        self.connections[gateway] = connection, time.monotonic()
        return response, self.describe_response(gateway, method, response)

    def send_raw_put(self, blob, is_truncated):
        """Sends either half of the body and a FIN, or Expect: 100-continue."""
        gateway, content = self.traffic.choose_gateway(), self.traffic.generate_content(blob)
        connection = self.cluster.open_connection(gateway, 30)
        try:
            connection.putrequest("PUT", f"{self.path_prefix}/cas/{blob.digest}")
            for key, value in {
                "Content-Length": blob.size,
                **self.cluster.get_authorization(gateway),
                **({} if is_truncated else {"Expect": "100-continue"}),
            }.items():
                connection.putheader(key, value)
            connection.endheaders(content[: blob.size // 2] if is_truncated else None)
            if is_truncated:
                return {"process": gateway, "outcome": "error"}
            reader, is_early = connection.sock.makefile("rb"), True
            while True:
                status = int((reader.readline().split() + [0, 0])[1])
                headers = dict(
                    line.decode().lower().strip().split(": ", 1) for line in itertools.takewhile(bytes.strip, reader)
                )
                if status != 100:
                    response = Response(status, reader.read(int(headers.get("content-length", 0))), headers)
                    return self.describe_response(gateway, "PUT", response) | {
                        "method": "expect_early" if is_early else "expect"
                    }
                connection.sock.sendall(content)
                is_early = False
        except OSError as error:
            return {"process": gateway, "status": 0, "outcome": "error", "message": repr(error)}
        finally:
            connection.close()

    def put_blobs(self, blobs):
        blob, method = blobs[0], random.choice(["put"] * 4 + ["chunked", "post", "expect", "upper", "conditional"])
        if method == "expect":
            return [self.send_raw_put(blob, False)]
        content = self.traffic.generate_content(blob)
        if method == "post":
            response, result = self.send_request("POST", "/cas", content)
            if result["outcome"] == "ok":
                result |= {"document": response.parse_json(), "location": response.headers.get("location")}
        else:
            response, result = self.send_request(
                "PUT",
                f"/cas/{blob.digest.upper() if method == 'upper' else blob.digest}",
                iter([content[:1000], content[1000:]]) if method == "chunked" else content,
                {"If-None-Match": "*"} if method == "conditional" else {},
            )
            result["outcome"] = "ok" if response.status == 412 and method == "conditional" else result["outcome"]
        return [result | {"method": method}]

    def read_blob(self, blob, kind, first, length):
        forms = [f"{first}-{first + length - 1}"] + [f"{first}-", f"-{length}", f"{first}-{blob.size + 9}"] * (
            first + length == blob.size
        )
        response, result = self.send_request(
            "HEAD" if kind == "head" else "GET",
            f"/cas/{blob.digest}",
            None,
            {"Range": f"bytes={random.choice(forms)}"} if kind == "range" else {},
        )
        if result["outcome"] == "ok":
            result |= {
                "value": (response.headers["content-length"] if kind == "head" else compute_digest(response.body))[:16],
                "etag": response.headers.get("etag"),
                "cache_control": response.headers.get("cache-control"),
            }
            if kind == "range":
                result |= {"content_range": response.headers.get("content-range"), "first": first, "length": length}
        return result

    def check_existence(self, blobs, should_verify):
        response, result = self.send_request(
            "POST", "/v1/find-missing", {"digests": [blob.digest for blob in blobs], "verify": should_verify}
        )
        if response.status != 200:
            return [result] * len(blobs)
        missing, undecided = (response.parse_json()[key] for key in ("missing", "undecided"))
        outcomes = {
            (True, True): "undecided",
            (True, False): "not_found",
            (False, False): "ok",
            (False, True): "inconsistent",
        }
        return [
            result | {"verify": should_verify, "outcome": outcomes[blob.digest in missing, blob.digest in undecided]}
            for blob in blobs
        ]

    def send_special_request(self):
        traffic, kind, start = (
            self.traffic,
            random.choice(["mismatch", "truncated", "epoch", "epoch", "conditional", "redirect", "bad_range"]),
            time.monotonic(),
        )
        blob = (
            traffic.create_blob(random.choice([500] * 20 + [70_000, MIB + 5]))
            if kind in ("mismatch", "truncated", "epoch")
            else traffic.choose_blob(MIB)
        )
        if kind == "mismatch":
            other = traffic.create_blob(blob.size)
            traffic.attempted.append_blob(random.choice([blob, other]))
            traffic.record_event(
                "bad_put",
                start,
                digest=blob.digest,
                **self.send_request("PUT", f"/cas/{blob.digest}", traffic.generate_content(other))[1],
            )
        elif kind == "truncated":
            traffic.attempted.append_blob(blob)
            traffic.record_event("bad_put", start, digest=blob.digest, **self.send_raw_put(blob, True))
        elif kind == "epoch":
            epoch = max(1, traffic.highest_epoch.value - random.choice([0, 1, 2, 10]))
            result = self.send_request(
                "PUT", f"/cas/{blob.digest}", traffic.generate_content(blob), {"Epochstore-Epoch": str(epoch)}
            )[1]
            traffic.record_event(
                "put", start, via="http", digest=blob.digest, size=blob.size, request_epoch=epoch, **result
            )
            (traffic.saved if result["outcome"] == "ok" else traffic.attempted).append_blob(blob)
        else:
            headers, expected_statuses = {
                "redirect": ({}, [200, 307]),
                "bad_range": ({"Range": f"bytes={blob.size}-"}, [416]),
                "conditional": random.choice(
                    [
                        ({"If-None-Match": f'"{blob.digest}"'}, [304]),
                        ({"If-Match": '"0"'}, [412]),
                        ({"If-Range": '"0"', "Range": "bytes=0-0"}, [200]),
                    ]
                ),
            }[kind]
            response, result = self.send_request(
                "GET", f"/cas/{blob.digest}" + "?redirect=true" * (kind == "redirect"), None, headers
            )
            traffic.record_event(
                kind,
                start,
                digest=blob.digest,
                size=blob.size,
                expected_statuses=expected_statuses,
                location=response.headers.get("location"),
                **result,
            )


class GrpcInterface:
    name = "grpc"

    def __init__(self, traffic):
        sys.path.insert(0, str(traffic.cluster.directory))
        global grpc, zstandard, stream_schema, stream_services, cache_schema, cache_services, content_schema
        import grpc
        import zstandard
        from epochstore import (
            bytestream_pb2 as stream_schema,
            bytestream_pb2_grpc as stream_services,
            cache_pb2 as cache_schema,
            cache_pb2_grpc as cache_services,
            content_pb2 as content_schema,
        )

        self.traffic, self.cluster, self.stubs = traffic, traffic.cluster, {}
        self.instance_name = ""
        self.options = {
            "timeout": 40,
            "metadata": [("authorization", f"Bearer {self.cluster.write_token}")] if self.cluster.use_tls else None,
        }

    def select_namespace(self, namespace):
        self.instance_name = f"ns/{namespace}"

    def get_stubs(self, gateway):
        if not (stubs := self.stubs.get(gateway)):
            address = f"127.0.0.1:{list_ports(gateway)[0]}"
            options = [("grpc.use_local_subchannel_pool", 1), ("grpc.enable_http_proxy", 0), ("grpc.enable_retries", 0)]
            channel = (
                grpc.secure_channel(
                    address, grpc.ssl_channel_credentials((self.cluster.secrets / "ca.pem").read_bytes()), options
                )
                if self.cluster.use_tls
                else grpc.insecure_channel(address, options)
            )
            stubs = self.stubs[gateway] = (
                stream_services.ByteStreamStub(channel),
                cache_services.ContentAddressableStorageStub(channel),
                cache_services.ActionCacheStub(channel),
            )
        return stubs

    def run_call(self, method, call, result_count=1):
        gateway = self.traffic.choose_gateway()
        try:
            results = call(*self.get_stubs(gateway))
        except grpc.RpcError as error:
            if "failed to connect" in (error.details() or ""):  # A new channel has no reconnect backoff.
                self.stubs.pop(gateway, None)
            results = [self.describe_status(error.code().value[0], error.details())] * result_count
        return [{"process": gateway, "method": method} | result for result in results]

    @staticmethod
    def describe_status(code, message):
        return (
            {"outcome": "ok"}
            if code == 0
            else (
                {"outcome": "not_found"}
                if code == 5
                else {"outcome": "error", "grpc_code": code, "message": (message or "")[:400]}
            )
        )

    @staticmethod
    def format_digest(blob):
        return content_schema.SizedDigest(hash=blob.digest, size_bytes=blob.size)

    def put_blobs(self, blobs):
        def write_batch(_, storage, __):
            requests = [
                cache_schema.BatchUpdateBlobsRequest.Request(
                    digest=self.format_digest(blob), data=self.traffic.generate_content(blob)
                )
                for blob in blobs
            ]
            responses = storage.BatchUpdateBlobs(
                cache_schema.BatchUpdateBlobsRequest(instance_name=self.instance_name, requests=requests),
                **self.options,
            ).responses
            is_ordered = [response.digest.hash for response in responses] == [blob.digest for blob in blobs]
            return [
                self.describe_status(response.status.code, response.status.message) | {"is_ordered": is_ordered}
                for response in responses
            ]

        def write_stream(stream, *_):
            blob, content = blobs[0], self.traffic.generate_content(blobs[0])
            resource = f"{self.instance_name or 'instance'}/uploads/{uuid.uuid4()}/{'compressed-blobs/zstd' if 'zstd' in method else 'blobs'}/{blob.digest}/{blob.size}"
            message_bytes = random.choice([16384, 100_000, MIB]) if blob.size > 8192 else 700

            def generate_requests(offset, end, should_finish):
                data = (
                    zstandard.ZstdCompressor(1).compress(content[offset:end])
                    if "zstd" in method
                    else content[offset:end]
                )
                for index in range(0, max(1, len(data)), message_bytes):
                    yield stream_schema.WriteRequest(
                        resource_name=resource if index == 0 else "",
                        write_offset=offset + index,
                        data=data[index : index + message_bytes],
                        finish_write=should_finish and index + message_bytes >= len(data),
                    )

            offset, result = 0, {"outcome": "ok"}
            if "resume" in method and blob.size > 1:
                sent_bytes = random.randrange(1, blob.size)
                stream.Write(generate_requests(0, sent_bytes, False), **self.options)
                status = stream.QueryWriteStatus(
                    stream_schema.QueryWriteStatusRequest(resource_name=resource), **self.options
                )
                if status.complete:
                    return [result]
                offset, result = status.committed_size, result | {
                    "sent_bytes": sent_bytes,
                    "resume_offset": status.committed_size,
                }
            return [
                result
                | {
                    "committed_size": stream.Write(
                        generate_requests(offset, blob.size, True), **self.options
                    ).committed_size
                }
            ]

        method = (
            "batch"
            if len(blobs) > 1
            else random.choice(["stream", "zstd", "resume", "resume_zstd"] + ["batch"] * (blobs[0].size < 3 * MIB))
        )
        return self.run_call(method, write_batch if method == "batch" else write_stream, len(blobs))

    def read_blob(self, blob, kind, first, length):
        def read_stream(stream, *_):
            request = stream_schema.ReadRequest(
                resource_name=f"{'compressed-blobs/zstd' if method == 'zstd' else 'blobs'}/{blob.digest}/{blob.size}",
                read_offset=first,
                read_limit=0 if method == "zstd" else length,
            )
            data = b"".join(response.data for response in stream.Read(request, **self.options))
            if method == "zstd":
                data = zstandard.ZstdDecompressor().stream_reader(data, read_across_frames=True).readall()
            return [{"outcome": "ok", "value": compute_digest(data)[:16]}]

        method = random.choice(["stream"] + ["zstd"] * (kind == "get" or first + length == blob.size))
        return self.run_call(method, read_stream)[0]

    def check_many_blobs(self):
        """A node looks up the sizes of over 256 saved blobs in batches. The first blob is named with a wrong size."""
        traffic, start = self.traffic, time.monotonic()
        choices = {traffic.saved.choose_blob() or traffic.choose_blob() for _ in range(400)}
        wrong_blob, *blobs = {blob.digest: blob for blob in choices}.values()
        results = self.check_existence([wrong_blob._replace(size=wrong_blob.size + 1), *blobs], True)
        traffic.record_event("wrong_size", start, digest=wrong_blob.digest, **results[0])
        for blob, result in zip(blobs, results[1:]):
            traffic.record_event("exists", start, via=self.name, digest=blob.digest, size=blob.size, **result)

    def cancel_calls(self):
        """Cancels reads at once, which must not disturb the other calls of their connection."""
        stream, blob = self.get_stubs(self.traffic.choose_gateway())[0], self.traffic.choose_blob(MIB)
        for _ in range(3):
            request = stream_schema.ReadRequest(resource_name=f"blobs/{blob.digest}/{blob.size}")
            stream.Read(request, **self.options).cancel()

    def send_special_request(self):
        def read_batch(_, storage, __):
            responses = storage.BatchReadBlobs(
                cache_schema.BatchReadBlobsRequest(digests=map(self.format_digest, blobs)), **self.options
            ).responses
            is_ordered = [response.digest.hash for response in responses] == [blob.digest for blob in blobs]
            return [
                self.describe_status(response.status.code, response.status.message)
                | {"is_ordered": is_ordered, "value": compute_digest(response.data)[:16]}
                for response in responses
            ]

        self.cancel_calls()
        if random.random() < 0.1:
            self.check_many_blobs()
        blobs, start = [self.traffic.choose_blob(size) for size in [2 * MIB] + [100_000] * 7], time.monotonic()
        for blob, result in zip(blobs, self.run_call("batch", read_batch, len(blobs))):
            self.traffic.record_event(
                "get", start, via="grpc", digest=blob.digest, size=blob.size, expected=blob.digest[:16], **result
            )

    def check_existence(self, blobs, _):
        def find_missing(_, storage, __):
            response = storage.FindMissingBlobs(
                cache_schema.FindMissingBlobsRequest(
                    instance_name=self.instance_name, blob_digests=map(self.format_digest, blobs)
                ),
                **self.options,
            )
            return [
                {
                    "outcome": (
                        "missing" if blob.digest in {digest.hash for digest in response.missing_blob_digests} else "ok"
                    )
                }
                for blob in blobs
            ]

        return self.run_call("find_missing", find_missing, len(blobs))

    def create_action_result(self, outputs):
        return content_schema.ActionResult(
            stdout_raw=uuid.uuid4().hex[:16].encode(),
            output_files=[
                content_schema.OutputFile(path=f"output-{index}", digest=self.format_digest(blob))
                for index, blob in enumerate(outputs)
            ],
        )

    def run_action_step(self, http_interface, number, is_write):
        action, start = content_schema.SizedDigest(hash=compute_digest(b"%d" % number), size_bytes=10), time.monotonic()
        if is_write:
            outputs = [self.traffic.choose_blob() for _ in range(2)]
            value = self.create_action_result(outputs)
            request = cache_schema.UpdateActionResultRequest(action_digest=action, action_result=value)
            result = (
                http_interface.send_request("PUT", f"/ac/{action.hash}", value.SerializeToString())[1]
                if random.random() < 0.5
                else self.run_call(
                    "action",
                    lambda _, __, actions: actions.UpdateActionResult(request, **self.options) and [{"outcome": "ok"}],
                )[0]
            )
            return self.traffic.record_event(
                "cache_put",
                start,
                key=f"action-{number}",
                value=value.stdout_raw.decode(),
                outputs=[blob.digest for blob in outputs if blob.size],
                **result,
            )
        if random.random() < 0.5:
            response, result = http_interface.send_request("GET", f"/ac/{action.hash}")
            result["value"] = (
                content_schema.ActionResult.FromString(response.body).stdout_raw.decode()
                if response.status == 200
                else None
            )
        else:
            request = cache_schema.GetActionResultRequest(action_digest=action)
            result = {"value": None} | self.run_call(
                "action",
                lambda _, __, actions: [
                    {"outcome": "ok", "value": actions.GetActionResult(request, **self.options).stdout_raw.decode()}
                ],
            )[0]
        self.traffic.record_event("cache_get", start, key=f"action-{number}", **result)


class JavaInterface:
    def __init__(self, traffic, process_name, process, replies, request_ids, instance):
        self.traffic, self.process_name, self.process, self.replies, self.request_ids, self.instance = (
            traffic,
            process_name,
            process,
            replies,
            request_ids,
            instance,
        )
        self.name = "java_forward" if process_name == "client-2" else "java"

    def select_namespace(self, namespace):
        self.instance = f"{self.instance.split('@')[0]}@{namespace}"

    def execute_command(self, command, *arguments):
        request_id = str(next(self.request_ids))
        reply = self.replies[request_id] = queue.Queue()
        os.write(
            self.process.stdin.fileno(),
            " ".join(
                map(str, [request_id, self.instance + request_id * (self.instance == "new"), command, *arguments])
            ).encode()
            + b"\n",
        )
        try:
            outcome, value = reply.get(timeout=120)
        except queue.Empty:
            outcome, value = "exception", "no reply in 120 s"
        return {
            "process": self.process_name,
            "instance": self.instance,
            "method": command,
            "outcome": outcome,
            "value" if outcome == "ok" else "message": value,
        }

    def put_blobs(self, blobs):
        return [self.execute_command(random.choice(["put", "put", "put_file"]), blobs[0].id, blobs[0].size)]

    def read_blob(self, blob, kind, first, length):
        result = self.execute_command(
            random.choice(["get"] * 6 + ["get_file", "get_stream"]) if kind == "get" else kind,
            blob.digest,
            first,
            length,
        )
        return result | {"value": result.get("value", "")[:16]}

    def check_existence(self, blobs, should_verify):
        result = self.execute_command("verify" if should_verify else "exists", ",".join(blob.digest for blob in blobs))
        return (
            [result | {"outcome": outcome, "value": None} for outcome in result["value"].split(",")]
            if result["outcome"] == "ok"
            else [result] * len(blobs)
        )
