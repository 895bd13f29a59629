package io.epochstore.node.grpc;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochstore.core.Digest;
import io.epochstore.grpc.GrpcLimits;
import io.epochstore.reapi.proto.BatchReadBlobsResponse;
import io.epochstore.reapi.proto.SizedDigest;
import io.grpc.Status;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class BatchStatusesTest {
    @ParameterizedTest
    @ValueSource(ints = {1, 38_000, 49_000})
    void responseForAbsentBlobsFitsAMessage(int blobCount) {
        var statuses = new BatchStatuses(blobCount, 0);
        var response = BatchReadBlobsResponse.newBuilder();
        Status status = Status.NOT_FOUND.withDescription("no blob has the digest " + Digest.EMPTY_BLOB);
        for (int index = 0; index < blobCount; index++) {
            response.addResponsesBuilder()
                    .setDigest(SizedDigest.newBuilder()
                            .setHash(Digest.EMPTY_BLOB.toString())
                            .setSizeBytes(27))
                    .setStatus(statuses.encodeStatus(status));
        }

        assertThat(response.build().getSerializedSize()).isLessThanOrEqualTo(GrpcLimits.MAX_MESSAGE_BYTES);
        assertThat(response.getResponses(0).getStatus().getMessage()).isEqualTo(status.getDescription());
        assertThat(response.getResponsesList())
                .allMatch(item -> item.getStatus().getCode() == Status.Code.NOT_FOUND.value());
    }
}
