package io.epochstore.cli.admin;

import io.epochstore.cli.common.Connection;
import io.epochstore.cli.common.Formats;
import io.epochstore.cli.common.Output;
import io.epochstore.cli.common.Table;
import io.epochstore.core.settings.Setting;
import io.epochstore.core.settings.Settings;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.JsonNode;

/** Reads and changes the cluster-wide settings. */
@Command(name = "settings", description = "Show or change the cluster-wide settings.")
public final class SettingsCommand {
    @Mixin
    final Connection connection = new Connection();

    @Mixin
    final Output output = new Output();

    @Command(name = "get", description = "Show all settings, or the value of one.")
    void getSettings(@Parameters(paramLabel = "KEY", arity = "0..1") @Nullable String key) {
        Setting setting = key == null ? null : Setting.parseKey(key);
        JsonNode document = connection.getDocument("/v1/settings");
        output.printResult(
                document,
                () -> setting == null
                        ? formatSettings(document)
                        : Formats.formatText(document.path("settings").path(setting.getKey())));
    }

    @Command(name = "set", description = "Change settings, all or none, without a restart.")
    void setSettings(@Parameters(paramLabel = "KEY=VALUE", arity = "1..*") Map<String, String> values) {
        Map<String, String> valuesByKey = new TreeMap<>();
        values.forEach((key, value) -> valuesByKey.put(Setting.parseKey(key).getKey(), value));
        valuesByKey.forEach(Settings.DEFAULTS::withValue);
        JsonNode document = connection.callAdmin(client -> client.updateSettings(valuesByKey));
        output.printResult(document, () -> formatSettings(document));
    }

    private static String formatSettings(JsonNode document) {
        Table table = new Table("KEY", "VALUE", "DEFAULT", "DESCRIPTION");
        for (JsonNode definition : document.path("definitions")) {
            JsonNode key = definition.path("key");
            table.addRow(
                    key,
                    document.path("settings").path(key.asString()),
                    definition.path("default"),
                    definition.path("description"));
        }
        return table.formatRows();
    }
}
