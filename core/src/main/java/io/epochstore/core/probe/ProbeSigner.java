package io.epochstore.core.probe;

import io.epochstore.core.Digest;
import io.epochstore.core.message.ProbeKey;
import io.epochstore.core.probe.ProbeMessage.LogProgress;
import io.epochstore.core.probe.ProbeMessage.Probe;
import io.epochstore.core.probe.ProbeMessage.Proof;
import java.nio.ByteBuffer;
import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;

/** Creates and verifies proofs with the HMAC-SHA256 key that one ledger member shares with one storage node. */
public final class ProbeSigner {
    private static final String ALGORITHM = "HmacSHA256";

    private final ProbeKey key;
    private final Mac mac;
    private final ByteBuffer input = ByteBuffer.allocate(Integer.BYTES + 6 * Long.BYTES);

    public ProbeSigner(ProbeKey key) {
        this.key = key;
        try {
            mac = Mac.getInstance(ALGORITHM);
            mac.init(new SecretKeySpec(key.secret().toBytes(), ALGORITHM));
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException("the JDK does not support algorithm=" + ALGORITHM, e);
        }
    }

    public ProbeKey getKey() {
        return key;
    }

    public Proof createProof(Probe probe, LogProgress progress, long minWriteEpoch) {
        return new Proof(probe.nonce(), minWriteEpoch, Digest.fromBytes(computeTag(probe, progress, minWriteEpoch)));
    }

    /** Whether the holder of the key has answered {@code probe} with {@code progress} and {@code proof}. */
    public boolean isAuthentic(Probe probe, LogProgress progress, Proof proof) {
        return MessageDigest.isEqual(
                computeTag(probe, progress, proof.minWriteEpoch()), proof.tag().toBytes());
    }

    private byte[] computeTag(Probe probe, LogProgress progress, long minWriteEpoch) {
        input.clear()
                .putInt(probe.nodeId())
                .putLong(probe.nonce().getMostSignificantBits())
                .putLong(probe.nonce().getLeastSignificantBits())
                .putLong(progress.epoch())
                .putLong(progress.appliedIndex())
                .putLong(progress.lastLogIndex())
                .putLong(minWriteEpoch);
        return mac.doFinal(input.array());
    }
}
