package io.epochstore.bench.run;

import java.util.Locale;

/** How the client instances talk to the store. */
public enum Protocol {
    NATIVE,
    /** The Java client with write forwarding. */
    FORWARDING,
    /** The Java client, whose existence checks verify the copies, as they do by default. */
    VERIFYING,
    HTTP,
    /** HTTP, with each blob's first attempt at one of its replicas, as after a redirect or a direct Git LFS batch. */
    HTTP_REPLICA,
    /** gRPC, with blobs of up to 64 KiB in batches. */
    GRPC,
    /** gRPC, with a ByteStream call for each blob, as Bazel makes. */
    GRPC_STREAM;

    public boolean usesGateway() {
        return this != NATIVE && this != FORWARDING && this != VERIFYING;
    }

    public String getKey() {
        return name().toLowerCase(Locale.ROOT).replace('_', '-');
    }
}
