package io.epochstore.cli.admin;

import io.epochstore.admin.api.AdminRoute;
import io.epochstore.admin.api.SettingList;
import io.epochstore.cli.common.Connection;
import io.epochstore.cli.common.Formats;
import io.epochstore.cli.common.Output;
import io.epochstore.cli.common.Parsers;
import io.epochstore.cli.common.Table;
import io.epochstore.core.settings.Setting;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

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
        output.printResponse(
                connection.sendRequest(AdminRoute.SETTINGS),
                list -> setting == null
                        ? formatSettings(list)
                        : Formats.formatText(list.settings().get(setting.getKey())));
    }

    @Command(name = "set", description = "Change settings, all or none, without a restart.")
    void setSettings(@Parameters(paramLabel = "KEY=VALUE", arity = "1..*") List<String> arguments) {
        Map<String, String> valuesByKey = Parsers.parseSettings(arguments);
        output.printResponse(
                connection.callAdmin(client -> client.sendRequest(AdminRoute.CHANGE_SETTINGS, valuesByKey)),
                SettingsCommand::formatSettings);
    }

    private static String formatSettings(SettingList list) {
        Table table = new Table("KEY", "VALUE", "DEFAULT", "DESCRIPTION");
        for (SettingList.Definition definition : list.definitions()) {
            table.addRow(
                    definition.key(),
                    list.settings().get(definition.key()),
                    definition.defaultValue(),
                    definition.description());
        }
        return table.formatRows();
    }
}
