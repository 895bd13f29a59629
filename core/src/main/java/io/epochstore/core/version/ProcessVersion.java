package io.epochstore.core.version;

/**
 * The release that a process runs, and the versions that it supports. One integer numbers all wire and disk formats.
 * Processes exchange this record before they have agreed on a version, so its components can never change.
 *
 * @param minVersion the lowest version that the process speaks and writes. It reads stored records of every older version.
 */
public record ProcessVersion(String release, int minVersion, int maxVersion) {
    public static final ProcessVersion CURRENT = new ProcessVersion("0.2.0", 2, 2);

    public boolean supportsVersion(int version) {
        return minVersion <= version && version <= maxVersion;
    }

    /** Returns the highest version that both processes support, or 0 if there is none. */
    public int negotiateVersion(ProcessVersion peer) {
        int version = Math.min(maxVersion, peer.maxVersion);
        return supportsVersion(version) && peer.supportsVersion(version) ? version : 0;
    }

    @Override
    public String toString() {
        return minVersion == maxVersion
                ? "release %s (version %d)".formatted(release, maxVersion)
                : "release %s (versions %d to %d)".formatted(release, minVersion, maxVersion);
    }
}
