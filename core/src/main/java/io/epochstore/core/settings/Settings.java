package io.epochstore.core.settings;

import io.epochstore.core.codec.VersionException;
import java.util.Collections;
import java.util.NavigableMap;
import java.util.TreeMap;

/** The values that operators have set, by key, in each setting's base unit. Part of the cluster map. */
public record Settings(NavigableMap<String, Long> overrides) {
    public static final Settings DEFAULTS = new Settings(Collections.emptyNavigableMap());

    private static final int MAINTENANCE_VERIFICATION_VERSION = 3;

    /** Returns the value in nanoseconds, bytes or as a count. */
    public long getValue(Setting setting) {
        boolean isUnlimitedByDefault = setting == Setting.VERIFICATION_MAX_AGE
                && overrides.getOrDefault(Setting.MAINTENANCE_VERIFICATION_KEY, 1L) == 0;
        return overrides.getOrDefault(
                setting.getKey(), isUnlimitedByDefault ? Unit.UNLIMITED : setting.getDefaultValue());
    }

    /** Returns these settings with one changed, or throws {@link IllegalArgumentException}. */
    public Settings withValue(String key, String text) {
        Setting setting = Setting.parseKey(key);
        return withOverride(setting.getKey(), setting.parseValue(text));
    }

    /**
     * As {@link #withValue}, for an entry of the ledger's log. Every release must compute the same state from it, so a key that
     * {@code clusterVersion} lacks is rejected, and the removed {@code lease_time} is stored, although nothing reads it.
     */
    public Settings withLoggedValue(String key, String text, int clusterVersion) {
        if (Setting.isLeaseTimeKey(key)) {
            return withOverride(Setting.LEASE_TIME_KEY, Unit.DURATION.parseValue(text));
        }
        if (Setting.isMaintenanceVerificationKey(key)) {
            if (clusterVersion < MAINTENANCE_VERIFICATION_VERSION) {
                throw new VersionException(
                        Setting.MAINTENANCE_VERIFICATION_KEY, MAINTENANCE_VERIFICATION_VERSION, clusterVersion);
            }
            return withOverride(Setting.MAINTENANCE_VERIFICATION_KEY, Unit.COUNT.parseValue(text));
        }
        Setting.parseKey(key).checkAvailable(clusterVersion);
        return withValue(key, text);
    }

    private Settings withOverride(String key, long value) {
        NavigableMap<String, Long> changed = new TreeMap<>(overrides);
        changed.put(key, value);
        return new Settings(Collections.unmodifiableNavigableMap(changed));
    }
}
