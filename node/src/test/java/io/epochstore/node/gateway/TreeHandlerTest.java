package io.epochstore.node.gateway;

import static io.netty.handler.codec.http.HttpMethod.GET;
import static org.assertj.core.api.Assertions.assertThat;

import io.epochstore.client.tree.TreeEntry;
import io.epochstore.client.tree.TreeEntry.DirectoryId;
import io.epochstore.core.Digest;
import io.epochstore.http.AccessPolicy;
import io.epochstore.http.Router;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.util.AbstractList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The root is in the cache, and never expires. */
class TreeHandlerTest extends HttpTestBase {
    private static final Digest ROOT_DIGEST = new Digest(1, 2, 3, 4);

    private final DirectoryCache directories = new DirectoryCache(1 << 20, () -> 0);

    @BeforeEach
    void startGateway() {
        var downloads = new DownloadHandler(_ -> service, false);
        var trees = new TreeHandler(new DirectoryLoader(httpLoop, service, directories), downloads);
        startServer(new Router().addRoute(GET, "/tree/{digest}/{path*}", AccessPolicy.PUBLIC, trees));
    }

    @Test
    void refusesLinksThatExpandThePathWithoutBound() throws Exception {
        setRoot(IntStream.range(10, 49)
                .<TreeEntry>mapToObj(index -> new TreeEntry.Link("l" + index, "l" + (index + 1) + "/x".repeat(2000)))
                .toList());

        HttpResponse<String> response = getResponse(createRequest("l10"));

        assertThat(response.statusCode()).isEqualTo(404);
        assertThat(response.body()).contains("its links expand it to over 16384 characters");
    }

    @Test
    void ignoresTheDotThatRclonePutsBeforeAColon() throws Exception {
        saveBlob(CONTENT);
        setRoot(List.of(new TreeEntry.File("17:05.log", DIGEST, CONTENT.length, false)));

        assertThat(getResponse(createRequest("./17:05.log")).body()).isEqualTo("frame-0001");
    }

    @Test
    void linksOfAListingKeepTheDotOfItsPath() throws Exception {
        var emptyId = new DirectoryId(Digest.EMPTY_BLOB, 0);
        var takeId = new DirectoryId(DIGEST, 1);
        setRoot(List.of(new TreeEntry.Directory("17:05", takeId)));
        DirectoryCache.Slot slot = directories.getSlot(takeId);
        slot.claimLoad();
        slot.completeLoad(List.of(new TreeEntry.Directory("frames", emptyId)));

        assertThat(getResponse(createRequest("./17:05/")).body())
                .contains("href=\"../%2E/17%3A05/./frames/\"")
                .endsWith("</table>\n");
    }

    @Test
    void conditionalRequestForAnAbsentFileIsNotFound() throws Exception {
        setRoot(List.of(new TreeEntry.File("key.pem", DIGEST, CONTENT.length, false)));

        assertThat(getResponse(createRequest("key.pem").header("If-None-Match", "\"" + DIGEST + "\""))
                        .statusCode())
                .isEqualTo(404);
        assertThat(getResponse(createRequest("key.pem").header("If-Match", "\"other\""))
                        .statusCode())
                .isEqualTo(404);
    }

    @Test
    void furtherListingsFormatEachRowOnlyToSendIt() throws Exception {
        var readCount = new AtomicLong();
        setRoot(new AbstractList<>() {
            @Override
            public TreeEntry get(int index) {
                readCount.incrementAndGet();
                return new TreeEntry.File("é" + (1000 + index), DIGEST, 1, false);
            }

            @Override
            public int size() {
                return 1000;
            }
        });
        String firstBody = getResponse(createRequest("?format=json")).body();
        readCount.set(0);

        assertThat(getResponse(createRequest("?format=json")).body())
                .isEqualTo(firstBody)
                .endsWith("]}\n");
        assertThat(readCount).hasValue(1000);
    }

    private void setRoot(List<TreeEntry> entries) {
        DirectoryCache.Slot slot = directories.getSlot(new DirectoryId(ROOT_DIGEST, DirectoryLoader.UNKNOWN_SIZE));
        slot.claimLoad();
        slot.completeLoad(entries);
    }

    private HttpRequest.Builder createRequest(String path) {
        return HttpRequest.newBuilder(createUri("/tree/" + ROOT_DIGEST + "/" + path));
    }
}
