package io.epochstore.bench.command;

import picocli.CommandLine.Option;

/** The factor on a workload's rates. */
public final class RateOption {
    @Option(names = "--rate-scale", paramLabel = "X", description = "Multiply every phase's ops_per_s (default: 1).")
    private double rateScale = 1;

    public double getRateScale() {
        return LoadOptions.checkRange("--rate-scale", rateScale, 1e-6, 1000);
    }
}
