package io.epochstore.bench.check;

/** An explicit failure, kept until the end of the run, when {@link FailurePolicy} knows the faults around it. */
public record FailedOperation(OperationKind kind, int instanceIndex, long startNanos, long endNanos, Verdict verdict) {}
