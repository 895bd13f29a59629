package io.epochstore.core.settings;

import java.util.Collections;
import java.util.NavigableMap;
import java.util.TreeMap;

/** The values that operators have set, by key, in each setting's base unit. Part of the cluster map. */
public record Settings(NavigableMap<String, Long> overrides) {
    public static final Settings DEFAULTS = new Settings(Collections.emptyNavigableMap());

    /** Returns the value in nanoseconds, bytes or as a count. */
    public long getValue(Setting setting) {
        return overrides.getOrDefault(setting.getKey(), setting.getDefaultValue());
    }

    /** Returns these settings with one changed, or throws {@link IllegalArgumentException}. */
    public Settings withValue(String key, String text) {
        Setting setting = Setting.parseKey(key);
        NavigableMap<String, Long> changed = new TreeMap<>(overrides);
        changed.put(setting.getKey(), setting.parseValue(text));
        return new Settings(Collections.unmodifiableNavigableMap(changed));
    }
}
