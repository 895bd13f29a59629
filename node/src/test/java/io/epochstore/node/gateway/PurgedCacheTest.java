package io.epochstore.node.gateway;

import static io.netty.handler.codec.http.HttpMethod.GET;
import static org.assertj.core.api.Assertions.assertThat;

import io.epochstore.client.tree.TreeEntry;
import io.epochstore.client.tree.TreeEntry.DirectoryId;
import io.epochstore.core.Digest;
import io.epochstore.core.map.NamespaceTable;
import io.epochstore.http.AccessPolicy;
import io.epochstore.http.Router;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** R8 for the gateway's caches. No node has the blob, so only a cache can serve it, and no entry expires. */
class PurgedCacheTest extends HttpTestBase {

    private final DirectoryCache directories = new DirectoryCache(1 << 20, () -> 0);

    @BeforeEach
    void startGateway() {
        var downloads = new DownloadHandler(_ -> service, false);
        var trees = new TreeHandler(new DirectoryLoader(httpLoop, service, directories), downloads);
        startServer(new Router()
                .addRoute(GET, "/cas/{digest}", AccessPolicy.PUBLIC, downloads)
                .addRoute(GET, "/tree/{digest}/{path*}", AccessPolicy.PUBLIC, trees));
    }

    @Test
    void servesNoCachedBlobThatIsPurged() throws Exception {
        // The second read caches a blob.
        smallBlobs.recordRead(DIGEST, CONTENT);
        smallBlobs.recordRead(DIGEST, CONTENT);

        assertServedUntilPurge("/cas/" + DIGEST, "frame-0001");
    }

    @Test
    void servesNoCachedDirectoryThatIsPurged() throws Exception {
        DirectoryCache.Slot slot = directories.getSlot(new DirectoryId(DIGEST, DirectoryLoader.UNKNOWN_SIZE));
        slot.claimLoad();
        slot.completeLoad(List.of(new TreeEntry.File("secret-name", Digest.EMPTY_BLOB, 0, false)));

        assertServedUntilPurge("/tree/" + DIGEST + "/", "secret-name");
    }

    private void assertServedUntilPurge(String path, String expectedText) throws Exception {
        assertThat(getResponse(path).body()).contains(expectedText);

        httpLoop.execute(() -> namespaces = new NamespaceTable(List.of(), new TreeMap<>(Map.of(DIGEST, 1L)), null));

        HttpResponse<String> response = getResponse(path);
        assertThat(response.statusCode()).isEqualTo(404);
        assertThat(response.body()).doesNotContain(expectedText);
    }

    private HttpResponse<String> getResponse(String path) throws Exception {
        return getResponse(HttpRequest.newBuilder(createUri(path)));
    }
}
