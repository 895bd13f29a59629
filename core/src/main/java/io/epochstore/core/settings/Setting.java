package io.epochstore.core.settings;

import io.epochstore.core.codec.Codecs;
import io.epochstore.core.codec.Since;
import io.epochstore.core.codec.VersionException;
import java.util.Arrays;
import java.util.Locale;

/** A cluster-wide setting that operators change at run time. It is stored by its key, so the order here is free. */
public enum Setting {
    DOWN_TIMEOUT(Unit.DURATION, "10s", "Silence after which a corroborated suspect becomes DOWN."),
    REPAIR_DELAY(Unit.DURATION, "10m", "Time after which a DOWN node becomes FAILED and its data is copied again."),
    MAINTENANCE_TIMEOUT(Unit.DURATION, "1h", "Time after which the data of a node in maintenance is copied again."),
    /**
     * With an age such as 14d, a maintenance, a release and an existence check read almost nothing. It is 0 by default, since damage
     * that is newer than the age counts as a copy. Set it where a node holds terabytes. See {@code journal/verification-age.md}.
     */
    @Since(4)
    VERIFICATION_MAX_AGE(
            Unit.AGE,
            "0s",
            "A maintenance, release or existence check does not read a copy that was verified or written within this time."),
    MAJORITY_PROBE_RATE(Unit.COUNT, "30000", "The majority probes per second that one ledger member is to answer."),
    REPAIR_NODE_RATE(Unit.BYTES, "1GiB", "The most bytes per second that one node fetches for repair and backfill."),
    REPAIR_CLUSTER_RATE(Unit.BYTES, "100GiB", "The most bytes per second that all nodes together fetch."),
    REPAIR_LATENCY_TARGET(Unit.DURATION, "10ms", "Repair slows down on a node whose small requests take longer."),
    WAVE_SIZE(
            Unit.BYTES,
            "16MiB",
            "The data that a drain or a rebalance orders one node to fetch at a time, under load."),
    SCRUB_RATE(Unit.BYTES, "8MiB", "The bytes per second that one node verifies in the background; 0 stops the scrub."),
    @Since(4)
    RETENTION_TICK(Unit.DURATION, "1h", "The step in which the ledger measures retentions and undo periods."),
    @Since(4)
    UNDO_PERIOD(Unit.DURATION, "7d", "Time for which a sweep, a deletion or a shorter retention can be cancelled."),
    @Since(4)
    DELETION_PAUSED(
            Unit.COUNT, "0", "With 1, no blob expires and no sweep or deletion is applied. A recovery sets it."),
    @Since(2)
    CACHE_SIZE(
            Unit.BYTES, "10GiB", "The most disk space that one node uses for build caches' entries; 0 deletes them."),
    /**
     * 1 ms saves about 9% of a busy node's CPU time. It is off by default, since it adds 2 ms to the p99, and more while the map changes.
     * Turn it on where CPU time matters more than latency. See {@code journal/batching.md}.
     */
    @Since(2)
    POLL_INTERVAL(
            Unit.DURATION, "0s", "A busy node batches the requests of this long, at most 5ms; 0 answers each at once.");

    /** The key of a setting that release 0.4.0 has removed. See {@code journal/bugs/frozen-replicas-use-write-lease.md}. */
    static final String LEASE_TIME_KEY = "lease_time";

    /** The key of the switch that {@link #VERIFICATION_MAX_AGE} replaces. A log of cluster version 3 has only this one. */
    static final String MAINTENANCE_VERIFICATION_KEY = "maintenance_verification";

    private final Unit unit;
    private final long defaultValue;
    private final String description;

    Setting(Unit unit, String defaultText, String description) {
        this.unit = unit;
        this.defaultValue = unit.parseValue(defaultText);
        this.description = description;
    }

    /** Returns the setting with this key, in any letter case, or throws {@link IllegalArgumentException}. */
    public static Setting parseKey(String key) {
        for (Setting setting : values()) {
            if (setting.name().equalsIgnoreCase(key.strip())) {
                return setting;
            }
        }
        if (isLeaseTimeKey(key)) {
            throw new IllegalArgumentException(
                    "the setting lease_time was removed in release 0.4.0, since it could lose a confirmed write; omit it");
        }
        if (isMaintenanceVerificationKey(key)) {
            throw new IllegalArgumentException(
                    "the setting maintenance_verification was replaced in release 0.4.0; use verification_max_age=unlimited for 0, and verification_max_age=0 for 1");
        }
        throw new IllegalArgumentException("unknown setting '%s', expected one of %s"
                .formatted(key, Arrays.stream(values()).map(Setting::getKey).toList()));
    }

    static boolean isMaintenanceVerificationKey(String key) {
        return MAINTENANCE_VERIFICATION_KEY.equalsIgnoreCase(key.strip());
    }

    static boolean isLeaseTimeKey(String key) {
        return LEASE_TIME_KEY.equalsIgnoreCase(key.strip());
    }

    /** Throws {@link VersionException} if this setting is marked {@link Since} a version above {@code clusterVersion}. */
    public void checkAvailable(int clusterVersion) {
        int firstVersion = Codecs.getFirstVersion(this);
        if (firstVersion > clusterVersion) {
            throw new VersionException(getKey(), firstVersion, clusterVersion);
        }
    }

    /**
     * Throws {@link IllegalArgumentException} unless an operator may set this to {@code text}. The state machine does not
     * check the minimum, since it replays the logs of releases that had none.
     */
    public void checkValue(String text) {
        long minValue = switch (this) {
            case DOWN_TIMEOUT, RETENTION_TICK -> unit.parseValue("100ms");
            case REPAIR_LATENCY_TARGET -> unit.parseValue("100us");
            case MAJORITY_PROBE_RATE -> 1;
            default -> 0;
        };
        if (parseValue(text) == 0 && text.chars().anyMatch(digit -> digit >= '1' && digit <= '9')) {
            throw new IllegalArgumentException("%s is %s, which would be rounded to 0; expected 0 or at least %s"
                    .formatted(getKey(), text.strip(), unit.formatValue(1)));
        }
        if (parseValue(text) < minValue) {
            throw new IllegalArgumentException(
                    "%s is %s, expected at least %s".formatted(getKey(), text.strip(), unit.formatValue(minValue)));
        }
    }

    /** Throws an {@link IllegalArgumentException} that names the key, unless {@link Unit#parseInput} accepts {@code text}. */
    public void checkSyntax(String text) {
        try {
            unit.parseInput(text);
        } catch (IllegalArgumentException e) {
            throw new IllegalArgumentException(getKey() + ": " + e.getMessage(), e);
        }
    }

    /** Returns the value in the base unit, or throws an {@link IllegalArgumentException} that names the key. */
    long parseValue(String text) {
        try {
            return unit.parseValue(text);
        } catch (IllegalArgumentException e) {
            throw new IllegalArgumentException(getKey() + ": " + e.getMessage(), e);
        }
    }

    public String getKey() {
        return name().toLowerCase(Locale.ROOT);
    }

    public Unit getUnit() {
        return unit;
    }

    public long getDefaultValue() {
        return defaultValue;
    }

    public String getDescription() {
        return description;
    }
}
