package io.epochstore.http;

import java.nio.charset.StandardCharsets;

/**
 * Writes one {@code 102 Processing} response line by line, so that each line restarts the client's inactivity timeout. Separate responses
 * would not do: older versions of Go's HTTP client fail at the sixth.
 */
final class ProcessingResponse {
    private final ResponseWriter writer;
    private boolean isStarted;

    ProcessingResponse(ResponseWriter writer) {
        this.writer = writer;
    }

    void writeNextLine() {
        if (!writer.isBlocked()) {
            String line = isStarted ? "Epochstore-Processing: true" : "HTTP/1.1 102 Processing";
            isStarted = true;
            writeLine(line);
        }
    }

    /** Ends the response if it has started. Called before the final response. */
    void endResponse() {
        if (isStarted) {
            isStarted = false;
            writeLine("");
        }
    }

    private void writeLine(String line) {
        writer.writeMessage((line + "\r\n").getBytes(StandardCharsets.US_ASCII), new byte[0]);
    }
}
