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
    private int tagBytes;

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
        int endIndex = HEADER_BYTES + payload.length;
        byte[] datagram = Arrays.copyOf(header, endIndex + tagBytes);
        System.arraycopy(payload, 0, datagram, HEADER_BYTES, payload.length);
        if (!macs.isEmpty()) {
            System.arraycopy(computeTag(macs.getFirst(), datagram, endIndex), 0, datagram, endIndex, tagBytes);
        }
        return datagram;
    }

    /** Returns the payload, or null if the datagram has another version or cluster ID, or is not authentic. */
    byte @Nullable [] unwrapPayload(byte[] datagram) {
        refreshKeys();
        int endIndex = datagram.length - tagBytes;
        boolean isValid = endIndex >= HEADER_BYTES
                && Arrays.equals(header, 0, HEADER_BYTES, datagram, 0, HEADER_BYTES)
                && isAuthentic(datagram, endIndex);
        return isValid ? Arrays.copyOfRange(datagram, HEADER_BYTES, endIndex) : null;
    }

    private boolean isAuthentic(byte[] datagram, int endIndex) {
        byte[] tag = Arrays.copyOfRange(datagram, endIndex, datagram.length);
        for (int index = 0; index < macs.size(); index++) {
            if (MessageDigest.isEqual(computeTag(macs.get(index), datagram, endIndex), tag)) {
                return true;
            }
        }
        return macs.isEmpty();
    }

    private static byte[] computeTag(Mac mac, byte[] datagram, int endIndex) {
        mac.update(datagram, 0, endIndex);
        return mac.doFinal();
    }

    private void refreshKeys() {
        List<SecretKey> currentKeys = keySource.get();
        if (!currentKeys.equals(keys)) {
            macs = currentKeys.stream().map(DatagramEnvelope::createMac).toList();
            tagBytes = macs.isEmpty() ? 0 : macs.getFirst().getMacLength();
        }
        keys = currentKeys;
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
