package io.epochstore.simulator.cluster;

import io.epochstore.core.version.ProcessVersion;

/** The later releases that a simulated node can claim to be. It still runs the code of this one. */
public final class Releases {
    private static final int NEXT_VERSION = ProcessVersion.CURRENT.maxVersion() + 1;

    public static final ProcessVersion NEXT =
            new ProcessVersion("next", ProcessVersion.CURRENT.maxVersion(), NEXT_VERSION);
    public static final ProcessVersion INCOMPATIBLE = new ProcessVersion("incompatible", NEXT_VERSION, NEXT_VERSION);

    private Releases() {}
}
