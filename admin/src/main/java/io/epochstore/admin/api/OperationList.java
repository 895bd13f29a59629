package io.epochstore.admin.api;

import java.util.List;

/** The active and the recent operations, newest first. */
public record OperationList(List<OperationStatus> operations) {}
