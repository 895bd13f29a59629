package io.epochstore.core.process;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.Random;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class NativeSha256Test {
    @ParameterizedTest
    @ValueSource(ints = {0, 1, 55, 56, 64, 65_535, 65_536, 65_537, 1_048_589})
    void matchesTheJdkForAnySplitAndKindOfMemory(int size) throws NoSuchAlgorithmException {
        assumeTrue(NativeSha256.isSupported());
        Random random = new Random(size);
        byte[] content = new byte[size];
        random.nextBytes(content);
        byte[] expected = MessageDigest.getInstance("SHA-256").digest(content);
        ByteBuffer direct = ByteBuffer.allocateDirect(size).put(0, content);
        ByteBuffer[] buffers = {
            direct, direct.asReadOnlyBuffer(), ByteBuffer.wrap(content).asReadOnlyBuffer()
        };
        MessageDigest hasher = new NativeSha256();

        assertArrayEquals(expected, hasher.digest(content));
        for (ByteBuffer buffer : buffers) {
            int start = random.nextInt(size + 1);
            int end = random.nextInt(start, size + 1);
            hasher.update(content, 0, start);
            hasher.update(buffer.position(start).limit(end));
            if (end < size) {
                hasher.update(content[end]);
                hasher.update(content, end + 1, size - end - 1);
            }

            assertFalse(buffer.hasRemaining());
            assertArrayEquals(expected, hasher.digest());
        }
    }
}
