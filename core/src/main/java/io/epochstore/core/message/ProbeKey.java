package io.epochstore.core.message;

import io.epochstore.core.Digest;
import java.util.random.RandomGenerator;

/** The secret with which one ledger member authenticates its datagram answers to one storage node (P9). */
public record ProbeKey(Digest secret) {
    public static ProbeKey generateKey(RandomGenerator secureRandom) {
        byte[] secret = new byte[Digest.BYTE_COUNT];
        secureRandom.nextBytes(secret);
        return new ProbeKey(Digest.fromBytes(secret));
    }

    /** Keeps the secret out of logs. */
    @Override
    public String toString() {
        return "ProbeKey";
    }
}
