package io.epochstore.acceptance.grpc;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.epochstore.acceptance.fixture.ClusterFixture;
import io.epochstore.grpc.CacheMethods;
import io.epochstore.reapi.proto.GetCapabilitiesRequest;
import io.epochstore.reapi.proto.SizedDigest;
import io.grpc.Status.Code;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

class MissingZstdLibraryTest {
    @RegisterExtension
    final ClusterFixture fixture = new ClusterFixture();

    @Test
    void refusesOnlyCompressedCalls() {
        fixture.startCluster(ClusterFixture.createOptions()
                .setLedgerCount(1)
                .setNodesPerProcess(3)
                .addJvmOption("-DZstdNativePath=/missing/libzstd.so"));
        var client = new CacheClient(fixture, "node-1");
        ByteString content = CacheClient.createContent(1000);
        SizedDigest digest = client.saveBlob(content);

        client.startRead(CacheClient.selectZstd(CacheClient.formatReadName(digest)), 0, 0)
                .assertFailure(Code.UNAVAILABLE, "zstd library");
        client.writeData(CacheClient.selectZstd(CacheClient.createWriteName(digest)), 0, content, true)
                .assertFailure(Code.UNAVAILABLE, "zstd library");

        assertThat(client.sendRequest(CacheMethods.GET_CAPABILITIES, GetCapabilitiesRequest.getDefaultInstance())
                        .awaitResponse()
                        .getCacheCapabilities()
                        .getSupportedCompressorsList())
                .isEmpty();
        assertThat(client.readBlob(digest)).isEqualTo(content);
    }
}
