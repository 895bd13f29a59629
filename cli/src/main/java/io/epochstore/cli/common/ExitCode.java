package io.epochstore.cli.common;

/** How a command can fail. Success is 0. */
public enum ExitCode {
    ERROR(1),
    USAGE(2),
    UNSAFE(3),
    NO_QUORUM(4),
    TIMEOUT(5);

    private final int value;

    ExitCode(int value) {
        this.value = value;
    }

    public int getValue() {
        return value;
    }
}
