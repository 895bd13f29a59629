package io.epochstore.launcher.admin;

/** What an operator asks for. */
public enum OperationType {
    ADD,
    DRAIN,
    MAINTENANCE,
    RESUME,
    RETIRE,
    DECLARE_LOSS
}
