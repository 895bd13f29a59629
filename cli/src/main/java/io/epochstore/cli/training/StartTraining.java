package io.epochstore.cli.training;

import java.nio.file.Path;

/**
 * The training run of the caches that the tests' servers use: {@link ServerTraining} with few of its operations and failures. These
 * caches only shorten a start. See {@code journal/test-runner.md}.
 */
public final class StartTraining {
    private StartTraining() {}

    public static void main(String[] arguments) {
        ServerTraining.runAndExit(Path.of(arguments[0]), false);
    }
}
