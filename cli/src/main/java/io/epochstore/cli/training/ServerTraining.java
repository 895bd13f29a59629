package io.epochstore.cli.training;

import io.epochstore.cli.Main;
import io.epochstore.cli.server.ClassInitializer;
import java.io.IOException;
import java.nio.file.Files;
import java.time.Duration;

/**
 * The training run of the servers' ahead-of-time cache. A server with the cache starts sooner, and does not stall its event
 * loop to load and link classes when it first meets a failure or an operation. See {@code journal/jvm-options.md}.
 */
public final class ServerTraining {
    private static final Duration TIMEOUT = Duration.ofMinutes(10);
    private static final int MEMBER_COUNT = 3;
    private static final int OPS_PER_SECOND_PER_CPU = 1500;
    private static final int MAX_CPU_COUNT = 16;
    private static final int UPLOAD_COUNT = 32;

    private ServerTraining() {}

    public static void main(String[] arguments) throws IOException {
        ClassInitializer.initializeNodeClasses();
        int opsPerSecond =
                OPS_PER_SECOND_PER_CPU * Math.min(Runtime.getRuntime().availableProcessors(), MAX_CPU_COUNT);
        // TLS is first, since a method's profile mostly dates from before its first optimized compilation.
        for (boolean isTlsEnabled : new boolean[] {true, false}) {
            TrainingScenario.runScenario(
                    Files.createTempDirectory("epochstore-training-"),
                    new TrainingScenario.Options(
                            isTlsEnabled, isTlsEnabled ? MEMBER_COUNT : 1, opsPerSecond, UPLOAD_COUNT, TIMEOUT));
        }
        Main.createCommandLine("ledger").execute("ledger", "--help");
        Main.main(new String[] {"server", "--help"});
    }
}
