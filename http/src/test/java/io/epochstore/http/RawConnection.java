package io.epochstore.http;

import java.io.BufferedInputStream;
import java.io.ByteArrayOutputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.util.HashMap;
import java.util.Locale;
import java.util.Map;

/** An HTTP client that sends exactly the given bytes. */
final class RawConnection implements AutoCloseable {
    record Reply(int status, Map<String, String> headers, String body) {}

    private static final int READ_TIMEOUT_MILLIS = 30_000;

    private final Socket socket;
    private final InputStream input;

    RawConnection(int port) throws IOException {
        socket = new Socket(InetAddress.getLoopbackAddress(), port);
        socket.setSoTimeout(READ_TIMEOUT_MILLIS);
        input = new BufferedInputStream(socket.getInputStream());
    }

    /** Sends {@code text} with each line feed replaced by CRLF. */
    RawConnection sendText(String text) throws IOException {
        sendBytes(text.replace("\n", "\r\n").getBytes(StandardCharsets.UTF_8));
        return this;
    }

    void sendBytes(byte[] bytes) throws IOException {
        socket.getOutputStream().write(bytes);
    }

    RawConnection shutDownOutput() throws IOException {
        socket.shutdownOutput();
        return this;
    }

    Reply readHead() throws IOException {
        int status = Integer.parseInt(readLine().substring(9, 12));
        Map<String, String> headers = new HashMap<>();
        for (String line = readLine(); !line.isEmpty(); line = readLine()) {
            String[] parts = line.split(": ", 2);
            headers.put(parts[0].toLowerCase(Locale.ROOT), parts[1]);
        }
        return new Reply(status, headers, "");
    }

    Reply readReply() throws IOException {
        Reply head = readHead();
        byte[] body = input.readNBytes(Integer.parseInt(head.headers().get("content-length")));
        return new Reply(head.status(), head.headers(), new String(body, StandardCharsets.UTF_8));
    }

    byte[] readUntilClosed() throws IOException {
        return input.readAllBytes();
    }

    @Override
    public void close() throws IOException {
        socket.close();
    }

    String readLine() throws IOException {
        ByteArrayOutputStream line = new ByteArrayOutputStream();
        for (int value = input.read(); value != '\n'; value = input.read()) {
            if (value < 0) {
                throw new EOFException("the server closed the connection");
            }
            line.write(value);
        }
        return line.toString(StandardCharsets.UTF_8).stripTrailing();
    }
}
