package io.epochstore.core.version;

/**
 * The release that a process runs, and the versions that it supports. One integer numbers all wire and disk formats.
 * Processes exchange this record before they have agreed on a version, so its components can never change.
 *
 * @param minVersion the lowest version that the process speaks, and at which its cluster can serve. It reads stored records of
 *     every older version.
 */
public record ProcessVersion(String release, int minVersion, int maxVersion) {
    public static final ProcessVersion CURRENT = new ProcessVersion("0.5.0", 4, 5);

    /** Stands for a process that reports no version. */
    public static final ProcessVersion FIRST = new ProcessVersion("0.1.0", 1, 1);

    /** Ends the refusal of a server or cluster whose version is below {@code CURRENT.minVersion}. */
    public static final String UPGRADE_STEP =
            "a rolling upgrade starts from release 0.4.0 after `epochstore upgrade commit 4`;"
                    + " from anything older, stop all servers and start them with the new release (docs/upgrades.md)";

    public boolean supportsVersion(int version) {
        return minVersion <= version && version <= maxVersion;
    }

    /** Returns the highest version that both processes support, or 0 if there is none. */
    public int negotiateVersion(ProcessVersion peer) {
        int version = Math.min(maxVersion, peer.maxVersion);
        return supportsVersion(version) && peer.supportsVersion(version) ? version : 0;
    }

    /** Returns the error message for a process of this release that does not support {@code clusterVersion}. */
    public String describeMismatch(String processName, int clusterVersion) {
        String mismatch =
                "the cluster has committed version %d, but %s runs %s".formatted(clusterVersion, processName, this);
        return clusterVersion < CURRENT.minVersion ? mismatch + "; " + UPGRADE_STEP : mismatch;
    }

    @Override
    public String toString() {
        return minVersion == maxVersion
                ? "release %s (version %d)".formatted(release, maxVersion)
                : "release %s (versions %d to %d)".formatted(release, minVersion, maxVersion);
    }
}
