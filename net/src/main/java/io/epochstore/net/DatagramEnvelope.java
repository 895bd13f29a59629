package io.epochstore.net;

import java.nio.ByteBuffer;
import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import java.util.Arrays;
import java.util.List;
import java.util.UUID;
import java.util.function.Supplier;
import javax.crypto.Mac;
import javax.crypto.SecretKey;
import org.jspecify.annotations.Nullable;

/** The datagram format: version, cluster ID, payload and, with credentials, an HMAC-SHA256 of all that. */
final class DatagramEnvelope {
    private static final byte VERSION = 1;
    private static final int HEADER_BYTES = 1 + 2 * Long.BYTES;

    private final byte[] header;
    private final Supplier<List<SecretKey>> keySource;
    private List<SecretKey> keys = List.of();
    private List<Mac> macs = List.of();

    /** {@code keySource} returns the accepted keys, of which the first signs; none without credentials. */
    DatagramEnvelope(UUID clusterId, Supplier<List<SecretKey>> keySource) {
        header = ByteBuffer.allocate(HEADER_BYTES)
                .put(VERSION)
                .putLong(clusterId.getMostSignificantBits())
                .putLong(clusterId.getLeastSignificantBits())
                .array();
        this.keySource = keySource;
    }

    byte[] wrapPayload(byte[] payload) {
        refreshKeys();
        return encodeDatagram(payload, macs.isEmpty() ? null : macs.getFirst());
    }

    /** Returns the payload, or null if the datagram has another version or cluster ID, or is not authentic. */
    byte @Nullable [] unwrapPayload(byte[] datagram) {
        refreshKeys();
        int endIndex = datagram.length - getTagBytes();
        if (endIndex < HEADER_BYTES) {
            return null;
        }
        byte[] payload = Arrays.copyOfRange(datagram, HEADER_BYTES, endIndex);
        boolean isAuthentic = macs.isEmpty()
                ? Arrays.equals(encodeDatagram(payload, null), datagram)
                : macs.stream().anyMatch(mac -> MessageDigest.isEqual(encodeDatagram(payload, mac), datagram));
        return isAuthentic ? payload : null;
    }

    private byte[] encodeDatagram(byte[] payload, @Nullable Mac mac) {
        ByteBuffer datagram = ByteBuffer.allocate(HEADER_BYTES + payload.length + getTagBytes())
                .put(header)
                .put(payload);
        if (mac != null) {
            mac.update(header);
            datagram.put(mac.doFinal(payload));
        }
        return datagram.array();
    }

    private void refreshKeys() {
        List<SecretKey> currentKeys = keySource.get();
        if (!currentKeys.equals(keys)) {
            keys = currentKeys;
            macs = keys.stream().map(DatagramEnvelope::createMac).toList();
        }
    }

    private int getTagBytes() {
        return macs.isEmpty() ? 0 : macs.getFirst().getMacLength();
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
