package io.epochstore.net;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochstore.core.admission.RequestTiming;
import io.epochstore.core.message.Response;
import io.epochstore.core.runtime.Endpoint;
import io.epochstore.core.runtime.Lane;
import io.epochstore.core.version.ProcessVersion;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.Socket;
import java.nio.ByteBuffer;

/** A blocking socket that speaks the frame format, or breaks it. */
final class RawConnection implements AutoCloseable {
    static final byte[] HELLO = encodeHello(ProcessVersion.CURRENT, Lane.INTERACTIVE);

    private final Socket socket;
    private final DataInputStream input;

    RawConnection(Endpoint target) throws IOException {
        socket = new Socket(target.host(), target.port());
        socket.setTcpNoDelay(true);
        socket.setSoTimeout((int) RpcFixture.TIMEOUT.toMillis());
        input = new DataInputStream(socket.getInputStream());
    }

    static byte[] encodeHello(ProcessVersion sender, Lane lane) {
        var envelope =
                new Handshake.Envelope<>(sender.maxVersion(), new Handshake.Hello(null, "", "", lane, ""), sender);
        return encodeFrame(Handshake.FRAME_ID, Handshake.HELLO_CODEC.encode(envelope));
    }

    static byte[] encodeFrame(long requestId, byte[] body) {
        return ByteBuffer.allocate(Integer.BYTES + Long.BYTES + body.length)
                .putInt(Long.BYTES + body.length)
                .putLong(requestId)
                .put(body)
                .array();
    }

    static byte[] encodeRequest(long requestId, byte[] body) {
        return encodeRequest(
                requestId, RequestTiming.encodeTiming(System.nanoTime(), RpcFixture.TIMEOUT.toNanos()), body);
    }

    static byte[] encodeRequest(long requestId, long timing, byte[] body) {
        return encodeFrame(
                requestId,
                ByteBuffer.allocate(Long.BYTES + body.length)
                        .putLong(timing)
                        .put(body)
                        .array());
    }

    void writeBytes(byte[] bytes) throws IOException {
        socket.getOutputStream().write(bytes);
    }

    void completeHandshake(Lane lane) throws IOException {
        writeBytes(encodeHello(ProcessVersion.CURRENT, lane));
        assertThat(readStatus().failure()).isNull();
    }

    Handshake.Status readStatus() throws IOException {
        return Handshake.STATUS_CODEC.decode(readBody(Handshake.FRAME_ID)).body();
    }

    Response readResponse(long expectedRequestId) throws IOException {
        return Response.CODEC.decode(readBody(expectedRequestId));
    }

    byte[] readBody(long expectedRequestId) throws IOException {
        int frameBytes = input.readInt();
        assertThat(input.readLong()).isEqualTo(expectedRequestId);
        return input.readNBytes(frameBytes - Long.BYTES);
    }

    /** Returns all that the server sends until it closes the connection. */
    byte[] readToEnd() throws IOException {
        return input.readAllBytes();
    }

    boolean hasInput() {
        try {
            return input.available() > 0;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    void shutdownOutput() throws IOException {
        socket.shutdownOutput();
    }

    @Override
    public void close() throws IOException {
        socket.close();
    }
}
