package io.epochstore.http;

import io.netty.handler.codec.http.HttpResponseStatus;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;

/** The headers of a response, and their encoding. */
final class ResponseHead {
    private record Header(String name, String value) {}

    private static final int TYPICAL_BYTES = 384;

    private final List<Header> headers = new ArrayList<>();

    void setHeader(String name, String value) {
        if (value.indexOf('\r') >= 0 || value.indexOf('\n') >= 0 || value.indexOf('\0') >= 0) {
            throw new IllegalArgumentException("the value of the header %s contains CR, LF or NUL".formatted(name));
        }
        int index = findIndex(name);
        if (index < 0) {
            headers.add(new Header(name, value));
        } else {
            headers.set(index, new Header(name, value));
        }
    }

    boolean hasHeader(String name) {
        return findIndex(name) >= 0;
    }

    byte[] encodeHead(HttpResponseStatus status) {
        var text = new StringBuilder(TYPICAL_BYTES);
        text.append("HTTP/1.1 ").append(status.code()).append(' ').append(status.reasonPhrase());
        for (Header header : headers) {
            text.append("\r\n").append(header.name).append(": ").append(header.value);
        }
        return text.append("\r\n\r\n").toString().getBytes(StandardCharsets.ISO_8859_1);
    }

    private int findIndex(String name) {
        for (int index = 0; index < headers.size(); index++) {
            if (headers.get(index).name.equalsIgnoreCase(name)) {
                return index;
            }
        }
        return -1;
    }
}
