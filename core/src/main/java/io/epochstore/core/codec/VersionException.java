package io.epochstore.core.codec;

/** A subtype, enum constant or setting is newer than the version in use. */
public final class VersionException extends RuntimeException {
    private static final long serialVersionUID = 1;

    public VersionException(String valueName, int requiredVersion, int version) {
        super("%s needs version=%d, but version=%d is in use".formatted(valueName, requiredVersion, version));
    }
}
