package io.epochstore.acceptance.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochstore.acceptance.fixture.ClusterFixture;
import io.epochstore.core.Digest;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.charset.StandardCharsets;
import java.security.DigestOutputStream;
import java.security.MessageDigest;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** A blob of 16 times the heap. It takes 16 GiB of the temporary directory: three copies and the spool file. */
class LargeBlobTest {
    private static final long BLOB_BYTES = (4L << 30) + 1;
    private static final Duration TRANSFER_TIMEOUT = Duration.ofMinutes(8);

    @RegisterExtension
    final ClusterFixture fixture = new ClusterFixture();

    @Test
    void passesFourGibibytesThroughSmallHeaps() throws Exception {
        fixture.startCluster(ClusterFixture.createOptions().setHeapSize("256m"));
        GatewayClient writer = new GatewayClient(fixture, "node-1");
        GatewayClient reader = new GatewayClient(fixture, "node-2");
        Digest digest = computeDigest(new GeneratedContent());

        HttpResponse<byte[]> response = writer.sendRequest(writer.createRequest("/cas/" + digest)
                .timeout(TRANSFER_TIMEOUT)
                .PUT(BodyPublishers.fromPublisher(BodyPublishers.ofInputStream(GeneratedContent::new), BLOB_BYTES)));
        assertThat(response.statusCode())
                .as(new String(response.body(), StandardCharsets.UTF_8))
                .isEqualTo(201);

        HttpRequest download =
                reader.createRequest("/cas/" + digest).timeout(TRANSFER_TIMEOUT).build();
        assertThat(computeDigest(fixture.getHttpClient()
                        .send(download, BodyHandlers.ofInputStream())
                        .body()))
                .isEqualTo(digest);
        assertThat(reader.sendRequest(reader.createRequest("/cas/" + digest).header("Range", "bytes=-2"))
                        .headers()
                        .firstValue("Content-Range"))
                .hasValue("bytes 4294967295-4294967296/4294967297");
    }

    private static Digest computeDigest(InputStream content) throws IOException {
        MessageDigest hasher = Digest.createHasher();
        try (content) {
            content.transferTo(new DigestOutputStream(OutputStream.nullOutputStream(), hasher));
        }
        return Digest.fromBytes(hasher.digest());
    }

    /** Repeats a random block. Its length is prime, so no two chunks of the blob are equal. */
    private static final class GeneratedContent extends InputStream {
        private static final byte[] BLOCK = GatewayClient.createContent(1_000_003);
        private long position;

        @Override
        public int read() {
            return position == BLOB_BYTES ? -1 : Byte.toUnsignedInt(BLOCK[(int) (position++ % BLOCK.length)]);
        }

        @Override
        public int read(byte[] buffer, int offset, int maxLength) {
            if (position == BLOB_BYTES) {
                return -1;
            }
            int blockOffset = (int) (position % BLOCK.length);
            int length = (int) Math.min(Math.min(maxLength, BLOCK.length - blockOffset), BLOB_BYTES - position);
            System.arraycopy(BLOCK, blockOffset, buffer, offset, length);
            position += length;
            return length;
        }
    }
}
