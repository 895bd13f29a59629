package io.epochstore.bench.workload;

import io.epochstore.bench.BenchException;
import io.epochstore.common.ErrorMessages;
import io.epochstore.core.Limits;
import io.epochstore.core.map.ReplicaSet;
import io.epochstore.core.settings.Setting;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import tools.jackson.core.JacksonException;
import tools.jackson.core.StreamReadFeature;
import tools.jackson.databind.json.JsonMapper;

/** Reads and validates a workload file. */
public final class WorkloadParser {
    static final int MAX_NODE_COUNT = 10_000;
    static final double MAX_SECONDS = 86_400;

    /** A read may choose a blob whose write ended 10 s ago, and that write and the read may each take 5 s. */
    private static final int MIN_RETENTION_SECONDS = 20;

    private static final int MAX_FILE_BYTES = 16 << 20;
    private static final JsonMapper MAPPER = JsonMapper.builder()
            .enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
            .build();

    private WorkloadParser() {}

    /** Returns the workload in {@code file}, or throws a {@link BenchException} that names the file and the field. */
    public static Workload parseFile(Path file) {
        try (var input = Files.newInputStream(file)) {
            byte[] json = input.readNBytes(MAX_FILE_BYTES + 1);
            if (json.length > MAX_FILE_BYTES) {
                throw new BenchException("the file is larger than %d bytes", MAX_FILE_BYTES);
            }
            return parseJson(json);
        } catch (IOException e) {
            throw new BenchException("cannot read workload %s: %s", file, ErrorMessages.describeError(e));
        } catch (BenchException e) {
            throw new BenchException("invalid workload %s: %s", file, String.valueOf(e.getMessage()));
        }
    }

    public static Workload parseJson(byte[] json) {
        try {
            return parseWorkload(new JsonFields(MAPPER.readTree(json), ""));
        } catch (JacksonException e) {
            throw new BenchException("%s", ErrorMessages.describeError(e));
        }
    }

    private static Workload parseWorkload(JsonFields fields) {
        Workload.ClusterShape cluster = parseCluster(fields.getObject("cluster"));
        List<Workload.SizeBucket> sizes = fields.getObjects("sizes", 1).stream()
                .map(WorkloadParser::parseSizeBucket)
                .toList();
        if (sizes.stream().allMatch(bucket -> bucket.weight() == 0)) {
            throw fields.createError("sizes", "a bucket with a weight above 0");
        }
        Workload workload = new Workload(
                fields.getString("name", "workload"),
                fields.hasField("seed") ? fields.getLong("seed", Long.MIN_VALUE, Long.MAX_VALUE) : 0,
                cluster,
                fields.getInt("preload_blobs", 0, 1_000_000_000, 0),
                fields.getNumber("warmup_s", 0, MAX_SECONDS, 10),
                fields.getNumber("settle_timeout_s", 0, MAX_SECONDS, 60),
                fields.getInt("clients", 1, 10_000_000, 2),
                sizes,
                fields.getObjects("phases", 1).stream()
                        .map(WorkloadParser::parsePhase)
                        .toList(),
                EventParser.parseEvents(fields.getObjects("events", 0), cluster),
                fields.getInt("retention_s", MIN_RETENTION_SECONDS, (int) MAX_SECONDS, 0));
        fields.rejectUnknownFields();
        if (workload.retentionSeconds() > 0) {
            checkExpiry(workload);
        }
        double deadlineSeconds = workload.getDurationSeconds() + workload.settleTimeoutSeconds();
        for (Event event : workload.events()) {
            if (event.atSeconds() + event.durationSeconds() > deadlineSeconds) {
                throw new BenchException(
                        "the %s event with at_s=%s ends after the phases and settle_timeout_s, which end at %s s",
                        event.action().getKey(), event.atSeconds(), deadlineSeconds);
            }
        }
        return workload;
    }

    /** The generator must know which blobs have expired, and must choose none of them. */
    private static void checkExpiry(Workload workload) {
        if (workload.preloadBlobCount() == 0) {
            throw new BenchException("retention_s needs preload_blobs above 0");
        }
        for (Phase phase : workload.phases()) {
            if (phase.duplicatePutFraction() > 0 || phase.putFraction() * phase.opsPerSecond() == 0) {
                throw new BenchException("retention_s needs PUTs in every phase, and no duplicate_put_fraction");
            }
        }
    }

    private static Workload.ClusterShape parseCluster(JsonFields fields) {
        int nodeCount = (int) fields.getLong("nodes", ReplicaSet.SIZE, MAX_NODE_COUNT);
        int rackCount = fields.getInt("racks", 1, MAX_NODE_COUNT, ReplicaSet.SIZE);
        int ledgerCount = fields.getInt("ledger_nodes", 1, 9, 3);
        Map<String, String> settings =
                fields.hasField("settings") ? fields.getObject("settings").getScalars() : Map.of();
        settings.forEach((key, value) -> {
            try {
                Setting.parseKey(key).checkSyntax(value);
                Setting.parseKey(key).checkValue(value);
            } catch (IllegalArgumentException e) {
                throw new BenchException("%s: %s", fields.getPath("settings"), String.valueOf(e.getMessage()));
            }
        });
        fields.rejectUnknownFields();
        return new Workload.ClusterShape(nodeCount, rackCount, ledgerCount, settings);
    }

    private static Workload.SizeBucket parseSizeBucket(JsonFields fields) {
        double weight = fields.getNumber("weight", 0, 1e12);
        long minBytes = fields.getLong("min_bytes", 0, Limits.MAX_BLOB_BYTES);
        long maxBytes = fields.getLong("max_bytes", minBytes, Limits.MAX_BLOB_BYTES);
        fields.rejectUnknownFields();
        return new Workload.SizeBucket(weight, minBytes, maxBytes);
    }

    private static Phase parsePhase(JsonFields fields) {
        JsonFields mix = fields.getObject("mix");
        double putWeight = mix.getNumber("put", 0, 1e12, 0);
        double getWeight = mix.getNumber("get", 0, 1e12, 0);
        double totalWeight = putWeight + getWeight + mix.getNumber("find_missing", 0, 1e12, 0);
        mix.rejectUnknownFields();
        double opsPerSecond = fields.getNumber("ops_per_s", 0, 1e9);
        if (totalWeight == 0 && opsPerSecond > 0) {
            throw fields.createError("mix", "put, get or find_missing above 0");
        }
        Phase phase = new Phase(
                fields.getNumber("duration_s", 0.001, MAX_SECONDS),
                opsPerSecond,
                totalWeight == 0 ? 0 : putWeight / totalWeight,
                totalWeight == 0 ? 0 : getWeight / totalWeight,
                fields.getInt("find_missing_batch", 1, Limits.MAX_BATCH_DIGESTS, 1),
                fields.getFraction("duplicate_put_fraction"),
                parseReadChoice(fields));
        fields.rejectUnknownFields();
        return phase;
    }

    private static Phase.ReadChoice parseReadChoice(JsonFields fields) {
        Phase.ReadChoice choice = new Phase.ReadChoice(
                fields.getFraction("absent_fraction"),
                fields.getFraction("read_after_write_fraction"),
                fields.getFraction("hot_fraction"),
                fields.getInt("hot_blobs", 0, 1_000_000, 0),
                fields.getFraction("recent_fraction"),
                fields.getNumber("zipf_exponent", 0, 100, 0));
        double sum = choice.absentFraction()
                + choice.readAfterWriteFraction()
                + choice.hotFraction()
                + choice.recentFraction();
        if (sum > 1 + 1e-9) {
            throw new BenchException(
                    "%s, read_after_write_fraction, hot_fraction and recent_fraction add up to %.4f, expected at most 1",
                    fields.getPath("absent_fraction"), sum);
        }
        if (choice.hotFraction() > 0 && choice.hotBlobCount() == 0) {
            throw fields.createError("hot_blobs", "at least 1, since hot_fraction is above 0");
        }
        return choice;
    }
}
