package io.epochstore.node.diagnostics;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import io.epochstore.core.Digest;
import io.epochstore.core.message.ClientIdentity;
import io.epochstore.core.message.LoadEstimate;
import io.epochstore.core.message.NodeDiagnostics;
import java.util.DoubleSummaryStatistics;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class LoadMeterTest {
    private static final ClientIdentity HEAVY_CLIENT = new ClientIdentity("rpc", "10.0.0.1", "heavy");
    private static final Digest HOT_DIGEST = Digest.compute(new byte[1]);

    private final SplittableRandom random = new SplittableRandom(1);
    private final LoadMeter meter = new LoadMeter(random::nextDouble);
    private int sampleCount;

    @Test
    void countsLightLoadExactlyAlsoAfterABurst() {
        sendRequests(100_000, 0);
        meter.closeWindow(8);
        for (int index = 0; index < 20; index++) {
            sendRequest(HEAVY_CLIENT, HOT_DIGEST, 100);
        }

        NodeDiagnostics.Load load = meter.closeWindow(8);

        var expected = new LoadEstimate(20, 2000, 0);
        assertThat(load.total()).isEqualTo(expected);
        assertThat(load.blobs()).containsExactly(new NodeDiagnostics.BlobLoad(HOT_DIGEST, expected));
        assertThat(load.clients()).containsExactly(new NodeDiagnostics.ClientLoad(HEAVY_CLIENT, expected));
    }

    @Test
    void findsHotBlobInAMillionRequestsWithFewSamples() {
        sendRequests(1_000_000, 0.3);

        NodeDiagnostics.Load load = meter.closeWindow(8);

        assertThat(sampleCount).isLessThan(3500);
        assertThat(load.blobs()).hasSize(8);
        assertThat(load.total().requestCount()).isCloseTo(1_000_000, withinPercentage(15));
        assertThat(load.blobs())
                .filteredOn(blob -> blob.load().getRelativeError() < 1.0 / 3)
                .singleElement()
                .satisfies(blob -> {
                    assertThat(blob.digest()).isEqualTo(HOT_DIGEST);
                    assertThat(blob.load().requestCount()).isCloseTo(300_000, withinPercentage(25));
                });
    }

    @Test
    void countsEveryLargeTransferAmongSmallRequests() {
        for (int index = 0; index < 10; index++) {
            sendRequests(1000, 0);
            sendRequest(HEAVY_CLIENT, HOT_DIGEST, 16 << 20);
        }

        assertThat(sumHeavyClient(meter.closeWindow(8))).isEqualTo(new LoadEstimate(10, 160 << 20, 0));
    }

    /** The client has 2% of each node's requests, and so is missing from most reports. */
    @Test
    void sumOverNodesIsUnbiasedAndStatesItsError() {
        var estimates = new DoubleSummaryStatistics();
        double squaredErrorSum = 0;
        double varianceSum = 0;
        for (int trial = 0; trial < 100; trial++) {
            LoadEstimate sum = LoadEstimate.ZERO;
            for (int node = 0; node < 50; node++) {
                sendRequests(1000, 0.02);
                sum = sum.add(sumHeavyClient(meter.closeWindow(8)));
            }
            estimates.accept(sum.requestCount());
            squaredErrorSum += Math.pow(sum.requestCount() - 1000, 2);
            varianceSum += sum.variance();
        }

        assertThat(estimates.getAverage()).isCloseTo(1000, withinPercentage(10));
        assertThat(Math.sqrt(varianceSum)).isCloseTo(Math.sqrt(squaredErrorSum), withinPercentage(25));
    }

    @Test
    void truncatesClientNameBetweenCodePoints() {
        String clef = Character.toString(0x1d11e);

        assertThat(new ClientIdentity("http", "::1", "a" + clef.repeat(100)).name())
                .isEqualTo("a" + clef.repeat(63));
    }

    /** The other requests are from 10,000 clients, and for distinct blobs. */
    private void sendRequests(int count, double heavyFraction) {
        for (int index = 0; index < count; index++) {
            if (random.nextDouble() < heavyFraction) {
                sendRequest(HEAVY_CLIENT, HOT_DIGEST, 0);
            } else {
                var client = new ClientIdentity("rpc", "10.0.0.2", "pid " + random.nextInt(10_000));
                sendRequest(client, new Digest(random.nextLong(), 0, 0, 0), 0);
            }
        }
    }

    private void sendRequest(ClientIdentity client, Digest digest, long byteCount) {
        double probability = meter.drawSample(1, byteCount);
        if (probability > 0) {
            sampleCount++;
            meter.recordSample(probability, client, digest, 1, byteCount);
        }
    }

    private static LoadEstimate sumHeavyClient(NodeDiagnostics.Load load) {
        return load.clients().stream()
                .filter(entry -> entry.client().equals(HEAVY_CLIENT))
                .map(NodeDiagnostics.ClientLoad::load)
                .reduce(LoadEstimate.ZERO, LoadEstimate::add);
    }
}
