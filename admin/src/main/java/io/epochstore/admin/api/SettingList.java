package io.epochstore.admin.api;

import com.fasterxml.jackson.annotation.JsonProperty;
import io.epochstore.core.settings.Setting;
import io.epochstore.core.settings.Settings;
import io.epochstore.core.settings.Unit;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * The cluster-wide settings.
 *
 * @param settings the values by key, each written with its unit
 */
public record SettingList(Map<String, String> settings, List<Definition> definitions) {
    public record Definition(
            String key, @JsonProperty("default") String defaultValue, String description) {}

    public static SettingList of(Settings settings) {
        Map<String, String> values = new LinkedHashMap<>();
        List<Definition> definitions = new ArrayList<>();
        for (Setting setting : Setting.values()) {
            Unit unit = setting.getUnit();
            values.put(setting.getKey(), unit.formatValue(settings.getValue(setting)));
            definitions.add(new Definition(
                    setting.getKey(), unit.formatValue(setting.getDefaultValue()), setting.getDescription()));
        }
        return new SettingList(values, definitions);
    }
}
