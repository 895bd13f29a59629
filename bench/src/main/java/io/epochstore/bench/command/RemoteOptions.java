package io.epochstore.bench.command;

import io.epochstore.admin.api.LedgerStatus;
import io.epochstore.admin.client.AdminClient;
import io.epochstore.bench.BenchException;
import io.epochstore.bench.driver.DriverCredentials;
import io.epochstore.bench.event.FaultSchedule;
import io.epochstore.bench.event.Operator;
import io.epochstore.bench.run.ClusterAccess;
import io.epochstore.bench.workload.Workload;
import io.epochstore.bench.workload.WorkloadParser;
import io.epochstore.common.Tokens;
import io.epochstore.common.TrustedCertificates;
import io.epochstore.core.map.ClusterMap;
import io.epochstore.core.map.NodeHealth;
import io.epochstore.core.map.NodeState;
import io.epochstore.core.runtime.Endpoint;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import javax.net.ssl.SSLContext;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The workload and the existing cluster of a distributed run. */
final class RemoteOptions {
    @Parameters(index = "0", paramLabel = "WORKLOAD.json", description = "A workload file; see docs/benchmark.md.")
    private Path workloadFile = Path.of("");

    @Option(
            names = "--admin-url",
            required = true,
            split = ",",
            paramLabel = "URL",
            description = "The admin URLs of the ledger members.")
    private List<URI> adminUrls = new ArrayList<>();

    @Option(names = "--token-file", required = true, paramLabel = "FILE", description = "A file with the admin token.")
    private Path tokenFile = Path.of("");

    @Option(
            names = "--data-token-file",
            paramLabel = "FILE",
            description = "A file with a write token, which HTTP and gRPC need with TLS.")
    private @Nullable Path dataTokenFile;

    @Option(names = "--ca-file", paramLabel = "FILE", description = "The cluster's CA certificate, if it uses TLS.")
    private @Nullable Path caFile;

    @Option(names = "--generators", paramLabel = "N", description = "The number of generators (default: 1).")
    private int generatorCount = 1;

    Workload parseWorkload() {
        return WorkloadParser.parseFile(workloadFile);
    }

    int getGeneratorCount() {
        return LoadOptions.checkRange("--generators", generatorCount, 1, 10_000);
    }

    /** Asks the ledger for the storage nodes. The caller closes the admin client of the result. */
    ClusterAccess connectCluster(Supervisor supervisor) throws IOException {
        String token = Tokens.readFile(tokenFile);
        String dataToken = dataTokenFile == null ? null : Tokens.readFile(dataTokenFile);
        if (dataTokenFile != null && token.equals(dataToken)) {
            throw new BenchException(
                    "--data-token-file %s has the admin token, which a storage node must not get", dataTokenFile);
        }
        AdminClient admin = new AdminClient(adminUrls, token, findSslContext());
        List<Endpoint> seeds = admin.listNodes().stream()
                .filter(node -> node.health() == NodeHealth.UP)
                .filter(node -> node.state() != NodeState.RETIRED)
                .map(node -> Endpoint.parse(node.name() + "=" + node.address()))
                .toList();
        if (seeds.isEmpty()) {
            throw new BenchException("the cluster at %s has no storage node that is up", adminUrls);
        }
        return new ClusterAccess(
                seeds,
                admin,
                caFile == null ? null : new DriverCredentials(caFile, token, dataToken),
                false,
                supervisor::abortCommand);
    }

    Operator createOperator(AdminClient admin) {
        Map<String, URI> urls = readMemberUrls(admin);
        String token = Tokens.readFile(tokenFile);
        SSLContext sslContext = findSslContext();
        return new Operator(
                admin,
                name -> new AdminClient(
                        () -> List.of(Objects.requireNonNull(urls.get(name))), () -> token, sslContext, Duration.ZERO));
    }

    FaultSchedule createSchedule(Workload workload, ClusterMap map, AdminClient admin) {
        List<String> ledgerNames = List.copyOf(readMemberUrls(admin).keySet());
        if (ledgerNames.size() != workload.cluster().ledgerCount()) {
            throw new BenchException(
                    "the cluster has the ledger members %s, but cluster.ledger_nodes is %d",
                    ledgerNames, workload.cluster().ledgerCount());
        }
        return new FaultSchedule(workload, map, ledgerNames, getGeneratorCount());
    }

    private static Map<String, URI> readMemberUrls(AdminClient admin) {
        Map<String, URI> urls = new TreeMap<>();
        for (LedgerStatus.Member member : admin.getLedgerStatus().members()) {
            urls.put(member.name(), URI.create(member.adminUrl()));
        }
        return urls;
    }

    private @Nullable SSLContext findSslContext() {
        return caFile == null ? null : TrustedCertificates.createAdminSslContext(caFile);
    }
}
