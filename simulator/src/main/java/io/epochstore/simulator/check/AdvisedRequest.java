package io.epochstore.simulator.check;

import io.epochstore.core.Digest;
import io.epochstore.core.map.OperationType;
import java.util.List;

/** A command that a health check advises. */
public record AdvisedRequest(OperationType type, List<String> nodes, List<Digest> digests) {}
