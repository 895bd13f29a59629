package io.epochstore.ledger.admin;

import io.epochstore.admin.api.AdminJson;
import io.epochstore.admin.api.Freshness;
import io.epochstore.admin.api.History;
import io.epochstore.admin.api.HistoryEntry;
import io.epochstore.core.Limits;
import io.epochstore.http.BlockingResponse;
import io.epochstore.http.HttpExchange;
import io.epochstore.http.Json;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.concurrent.Semaphore;
import java.util.function.Supplier;

/** Encodes and sends the responses of reads in bounded memory, however many run at once. Thread-safe; its methods block. */
final class ReadResponder {
    /** A range of the history. */
    record HistoryQuery(PageReader reader, long afterEpoch, int limit) {}

    /** Returns up to {@code limit} entries after {@code afterEpoch}, and fewer only at the end. */
    interface PageReader {
        List<HistoryEntry> readEntries(long afterEpoch, int limit) throws IOException;
    }

    /** {@code json} is the entries with their separators. */
    @SuppressWarnings("ArrayRecordComponent")
    private record Page(byte[] json, int entryCount, long lastEpoch) {}

    private record PageExtent(long afterEpoch, int entryCount, int byteCount) {}

    static final int PAGE_ENTRY_COUNT = 1024;

    /** An encoding takes many times the memory of its result, and the server's budget covers only the result. */
    private final Semaphore encodingPermits = new Semaphore(2, true);

    /** Separate, since reading a page may wait for another member. */
    private final Semaphore pagePermits = new Semaphore(2, true);

    void sendContent(HttpExchange exchange, CharSequence contentType, Supplier<byte[]> encoder)
            throws IOException, InterruptedException {
        byte[] content;
        BlockingResponse response;
        encodingPermits.acquire();
        try {
            content = encoder.get();
            if (content.length <= Limits.MAX_INLINE_BYTES) {
                exchange.sendBytes(HttpResponseStatus.OK, contentType, content);
                return;
            }
            response = new BlockingResponse(exchange, content.length);
        } finally {
            encodingPermits.release();
        }
        if (response.beginResponse(contentType, content.length)) {
            response.writeContent(content);
            response.endResponse();
        }
    }

    /** Holds one page at a time, and so reads each twice: for the response's length, and to send it. */
    void sendHistory(HttpExchange exchange, HistoryQuery query, Freshness freshness)
            throws IOException, InterruptedException {
        List<PageExtent> extents = measurePages(query);
        String emptyDocument =
                Json.MAPPER.writeValueAsString(AdminJson.createDocument(new History(List.of()), freshness));
        int entriesIndex = emptyDocument.indexOf('[') + 1;
        byte[] prefix = emptyDocument.substring(0, entriesIndex).getBytes(StandardCharsets.UTF_8);
        byte[] suffix = emptyDocument.substring(entriesIndex).getBytes(StandardCharsets.UTF_8);
        IntSummaryStatistics pageBytes =
                extents.stream().mapToInt(PageExtent::byteCount).summaryStatistics();
        var response = new BlockingResponse(exchange, Math.max(0, pageBytes.getMax()));
        if (!response.beginResponse(
                HttpHeaderValues.APPLICATION_JSON, prefix.length + pageBytes.getSum() + suffix.length)) {
            return;
        }
        response.writeContent(prefix);
        for (PageExtent extent : extents) {
            byte[] json =
                    encodePage(query, extent.afterEpoch(), extent.entryCount()).json();
            if (json.length != extent.byteCount()) {
                throw new IOException("the history archive has grown after epoch=" + extent.afterEpoch());
            }
            response.writeContent(json);
        }
        response.writeContent(suffix);
        response.endResponse();
    }

    private List<PageExtent> measurePages(HistoryQuery query) throws IOException, InterruptedException {
        List<PageExtent> extents = new ArrayList<>();
        long afterEpoch = query.afterEpoch();
        for (int remainingCount = query.limit(); remainingCount > 0; remainingCount -= PAGE_ENTRY_COUNT) {
            Page page = encodePage(query, afterEpoch, Math.min(remainingCount, PAGE_ENTRY_COUNT));
            if (page.entryCount() > 0) {
                extents.add(new PageExtent(afterEpoch, page.entryCount(), page.json().length));
            }
            if (page.entryCount() < PAGE_ENTRY_COUNT) {
                break;
            }
            afterEpoch = page.lastEpoch();
        }
        return extents;
    }

    private Page encodePage(HistoryQuery query, long afterEpoch, int limit) throws IOException, InterruptedException {
        pagePermits.acquire();
        try {
            List<HistoryEntry> entries = query.reader().readEntries(afterEpoch, limit);
            var json = new ByteArrayOutputStream();
            long lastEpoch = afterEpoch;
            for (HistoryEntry entry : entries) {
                if (lastEpoch != query.afterEpoch()) {
                    json.write(',');
                }
                json.writeBytes(Json.MAPPER.writeValueAsBytes(AdminJson.createDocument(entry)));
                lastEpoch = entry.epoch();
            }
            return new Page(json.toByteArray(), entries.size(), lastEpoch);
        } finally {
            pagePermits.release();
        }
    }
}
