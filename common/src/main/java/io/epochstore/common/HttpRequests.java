package io.epochstore.common;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodySubscribers;
import java.net.http.HttpTimeoutException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;

/** The JDK's client applies a request's timeout only to the head of the response, and waits for the body without a limit. */
public final class HttpRequests {
    private HttpRequests() {}

    /** As {@link HttpClient#send}, but also fails once no byte of the body has arrived during one timeout of {@code request}. */
    public static HttpResponse<byte[]> sendRequest(HttpClient client, HttpRequest request)
            throws IOException, InterruptedException {
        Duration timeout = request.timeout().orElseThrow();
        var body = new ByteArrayOutputStream();
        CompletableFuture<HttpResponse<byte[]>> response = client.sendAsync(
                request,
                _ -> BodySubscribers.mapping(
                        BodySubscribers.ofByteArrayConsumer(bytes -> bytes.ifPresent(body::writeBytes)),
                        _ -> body.toByteArray()));
        try {
            while (true) {
                int byteCount = body.size();
                try {
                    return response.get(timeout.toNanos(), TimeUnit.NANOSECONDS);
                } catch (TimeoutException e) {
                    if (body.size() == byteCount) {
                        throw new HttpTimeoutException("request timed out");
                    }
                }
            }
        } catch (ExecutionException e) {
            throw e.getCause() instanceof IOException cause ? cause : new IOException(e.getCause());
        } finally {
            response.cancel(true);
        }
    }
}
