package io.epochstore.core.admission;

/** Which part of a {@link MemoryBudget} an account draws on. */
public enum Priority {
    /** Small requests. They may use all free memory, and the last quarter of the budget is theirs alone. */
    INTERACTIVE,
    /** Large transfers. They may use five eighths of the budget. */
    BULK,
    /** Large transfers whose client is slow to send or to read. They may use a quarter, and wait only for each other. */
    SLOW
}
