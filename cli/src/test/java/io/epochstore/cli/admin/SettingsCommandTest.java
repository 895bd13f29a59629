package io.epochstore.cli.admin;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.epochstore.cli.Main;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SettingsCommandTest {
    @ParameterizedTest
    @ValueSource(strings = {"down_timeout=20s", "DOWN_TIMEOUT=20s"})
    void refusesARepeatedSettingBeforeItSelectsACluster(String secondArgument) {
        String[] arguments = {"settings", "set", "--dir=/nonexistent", "down_timeout=5s", secondArgument};
        var commandLine = Main.createCommandLine(arguments);
        var parseResult = commandLine.parseArgs(arguments);

        assertThatThrownBy(() -> commandLine.getExecutionStrategy().execute(parseResult))
                .hasRootCauseMessage("the setting down_timeout is named twice");
    }
}
