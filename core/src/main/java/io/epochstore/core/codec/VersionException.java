package io.epochstore.core.codec;

/** A value has no encoding in a format version, because its subtype or enum constant is newer. */
public final class VersionException extends RuntimeException {
    private static final long serialVersionUID = 1;

    VersionException(String valueName, int requiredVersion, int version) {
        super("%s needs version=%d, but version=%d is in use".formatted(valueName, requiredVersion, version));
    }
}
