package io.epochstore.net;

import java.nio.ByteBuffer;
import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import java.util.Arrays;
import java.util.UUID;
import javax.crypto.Mac;
import javax.crypto.SecretKey;
import org.jspecify.annotations.Nullable;

/** The datagram format: version, cluster ID, payload and, with credentials, an HMAC-SHA256 of all that. */
final class DatagramEnvelope {
    private static final byte VERSION = 1;
    private static final int HEADER_BYTES = 1 + 2 * Long.BYTES;

    private final byte[] header;
    private final @Nullable Mac mac;

    DatagramEnvelope(UUID clusterId, @Nullable SecretKey key) {
        header = ByteBuffer.allocate(HEADER_BYTES)
                .put(VERSION)
                .putLong(clusterId.getMostSignificantBits())
                .putLong(clusterId.getLeastSignificantBits())
                .array();
        mac = key == null ? null : createMac(key);
    }

    byte[] wrapPayload(byte[] payload) {
        ByteBuffer datagram = ByteBuffer.allocate(HEADER_BYTES + payload.length + getTagBytes())
                .put(header)
                .put(payload);
        if (mac != null) {
            mac.update(header);
            datagram.put(mac.doFinal(payload));
        }
        return datagram.array();
    }

    /** Returns the payload, or null if the datagram has another version or cluster ID, or is not authentic. */
    byte @Nullable [] unwrapPayload(byte[] datagram) {
        int endIndex = datagram.length - getTagBytes();
        if (endIndex < HEADER_BYTES) {
            return null;
        }
        byte[] payload = Arrays.copyOfRange(datagram, HEADER_BYTES, endIndex);
        return MessageDigest.isEqual(wrapPayload(payload), datagram) ? payload : null;
    }

    private int getTagBytes() {
        return mac == null ? 0 : mac.getMacLength();
    }

    private static Mac createMac(SecretKey key) {
        try {
            Mac mac = Mac.getInstance(key.getAlgorithm());
            mac.init(key);
            return mac;
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException("the JDK does not support algorithm=" + key.getAlgorithm(), e);
        }
    }
}
