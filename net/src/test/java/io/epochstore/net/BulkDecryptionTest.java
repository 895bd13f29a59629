package io.epochstore.net;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.ssl.OpenSsl;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.pkitesting.CertificateBuilder;
import io.netty.pkitesting.X509Bundle;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class BulkDecryptionTest {
    @Test
    void decryptsALargeReadIntoOneBuffer() throws Exception {
        assumeTrue(OpenSsl.isAvailable(), "the JDK's engine decrypts one record at a time");
        X509Bundle bundle = new CertificateBuilder()
                .subject("CN=server")
                .setIsCertificateAuthority(true)
                .buildSelfSigned();
        var server = new EmbeddedChannel(
                new BulkDecryption(),
                SslContextBuilder.forServer(bundle.getKeyPair().getPrivate(), bundle.getCertificate())
                        .build()
                        .newHandler(ByteBufAllocator.DEFAULT));
        var client = new EmbeddedChannel(SslContextBuilder.forClient()
                .trustManager(bundle.getCertificate())
                .endpointIdentificationAlgorithm(null)
                .build()
                .newHandler(ByteBufAllocator.DEFAULT));
        for (int round = 0; round < 3; round++) {
            server.writeInbound(drainOutput(client));
            client.writeInbound(drainOutput(server));
        }
        ByteBufAllocator originalAllocator = server.alloc();
        byte[] content = new byte[250_000];
        new SplittableRandom(1).nextBytes(content);
        client.writeOutbound(Unpooled.wrappedBuffer(content));
        ByteBuf ciphertext = drainOutput(client);

        // The first read ends inside a record.
        server.writeInbound(ciphertext.readRetainedSlice(100_000), ciphertext);

        assertThat(server.inboundMessages()).hasSize(2);
        ByteBuf plaintext = Unpooled.wrappedBuffer(server.<ByteBuf>readInbound(), server.readInbound());
        assertThat(ByteBufUtil.getBytes(plaintext)).isEqualTo(content);
        assertThat(server.alloc()).isSameAs(originalAllocator);
        plaintext.release();
        server.finishAndReleaseAll();
        client.finishAndReleaseAll();
    }

    private static ByteBuf drainOutput(EmbeddedChannel channel) {
        ByteBuf output = ByteBufAllocator.DEFAULT.directBuffer();
        for (ByteBuf part = channel.readOutbound(); part != null; part = channel.readOutbound()) {
            output.writeBytes(part);
            part.release();
        }
        return output;
    }
}
