package io.epochstore.acceptance.bench;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochstore.acceptance.fixture.Commands;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class GrpcBenchTest {
    @Test
    void checksBatchesExistenceAndStreamsWithTls(@TempDir Path directory) {
        String options = "--protocol=grpc --tls --nodes=3 --instances=1 --concurrency=8 --preload=100 --batch=20"
                + " --warmup=0 --duration=1 --runs=1 --stream-size=3MiB";
        ProcessBuilder builder = Commands.createCli("bench", "micro", "mix", "exists", "stream", "--dir", directory);
        builder.command().addAll(List.of(options.split(" ", -1)));

        assertThat(Commands.runProcess(builder).assertSuccess().stdout().lines())
                .hasSize(5)
                .allMatch(line -> line.endsWith("errors 0"));
        assertThat(directory).isEmptyDirectory();
    }
}
