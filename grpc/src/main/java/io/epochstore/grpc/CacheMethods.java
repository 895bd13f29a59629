package io.epochstore.grpc;

import com.google.protobuf.MessageLite;
import io.epochstore.reapi.proto.ActionResult;
import io.epochstore.reapi.proto.BatchReadBlobsRequest;
import io.epochstore.reapi.proto.BatchReadBlobsResponse;
import io.epochstore.reapi.proto.BatchUpdateBlobsRequest;
import io.epochstore.reapi.proto.BatchUpdateBlobsResponse;
import io.epochstore.reapi.proto.FindMissingBlobsRequest;
import io.epochstore.reapi.proto.FindMissingBlobsResponse;
import io.epochstore.reapi.proto.GetActionResultRequest;
import io.epochstore.reapi.proto.GetCapabilitiesRequest;
import io.epochstore.reapi.proto.GetTreeRequest;
import io.epochstore.reapi.proto.GetTreeResponse;
import io.epochstore.reapi.proto.QueryWriteStatusRequest;
import io.epochstore.reapi.proto.QueryWriteStatusResponse;
import io.epochstore.reapi.proto.ReadRequest;
import io.epochstore.reapi.proto.ReadResponse;
import io.epochstore.reapi.proto.ServerCapabilities;
import io.epochstore.reapi.proto.UpdateActionResultRequest;
import io.epochstore.reapi.proto.WriteRequest;
import io.epochstore.reapi.proto.WriteResponse;
import io.grpc.MethodDescriptor;
import io.grpc.MethodDescriptor.MethodType;
import io.grpc.protobuf.lite.ProtoLiteUtils;

/** The methods of the Remote Execution API's cache services, for servers and clients. */
public final class CacheMethods {
    private static final String API_PREFIX = "build.bazel.remote.execution.v2.";
    private static final String CAS_PREFIX = API_PREFIX + "ContentAddressableStorage/";
    private static final String BYTE_STREAM_PREFIX = "google.bytestream.ByteStream/";

    public static final MethodDescriptor<GetCapabilitiesRequest, ServerCapabilities> GET_CAPABILITIES = createMethod(
            MethodType.UNARY,
            API_PREFIX + "Capabilities/GetCapabilities",
            GetCapabilitiesRequest.getDefaultInstance(),
            ServerCapabilities.getDefaultInstance());

    public static final MethodDescriptor<FindMissingBlobsRequest, FindMissingBlobsResponse> FIND_MISSING_BLOBS =
            createMethod(
                    MethodType.UNARY,
                    CAS_PREFIX + "FindMissingBlobs",
                    FindMissingBlobsRequest.getDefaultInstance(),
                    FindMissingBlobsResponse.getDefaultInstance());

    public static final MethodDescriptor<BatchUpdateBlobsRequest, BatchUpdateBlobsResponse> BATCH_UPDATE_BLOBS =
            createMethod(
                    MethodType.UNARY,
                    CAS_PREFIX + "BatchUpdateBlobs",
                    BatchUpdateBlobsRequest.getDefaultInstance(),
                    BatchUpdateBlobsResponse.getDefaultInstance());

    public static final MethodDescriptor<BatchReadBlobsRequest, BatchReadBlobsResponse> BATCH_READ_BLOBS = createMethod(
            MethodType.UNARY,
            CAS_PREFIX + "BatchReadBlobs",
            BatchReadBlobsRequest.getDefaultInstance(),
            BatchReadBlobsResponse.getDefaultInstance());

    public static final MethodDescriptor<GetTreeRequest, GetTreeResponse> GET_TREE = createMethod(
            MethodType.SERVER_STREAMING,
            CAS_PREFIX + "GetTree",
            GetTreeRequest.getDefaultInstance(),
            GetTreeResponse.getDefaultInstance());

    public static final MethodDescriptor<GetActionResultRequest, ActionResult> GET_ACTION_RESULT = createMethod(
            MethodType.UNARY,
            API_PREFIX + "ActionCache/GetActionResult",
            GetActionResultRequest.getDefaultInstance(),
            ActionResult.getDefaultInstance());

    public static final MethodDescriptor<UpdateActionResultRequest, ActionResult> UPDATE_ACTION_RESULT = createMethod(
            MethodType.UNARY,
            API_PREFIX + "ActionCache/UpdateActionResult",
            UpdateActionResultRequest.getDefaultInstance(),
            ActionResult.getDefaultInstance());

    public static final MethodDescriptor<ReadRequest, ReadResponse> READ = createMethod(
            MethodType.SERVER_STREAMING,
            BYTE_STREAM_PREFIX + "Read",
            ReadRequest.getDefaultInstance(),
            ReadResponse.getDefaultInstance());

    public static final MethodDescriptor<WriteRequest, WriteResponse> WRITE = createMethod(
            MethodType.CLIENT_STREAMING,
            BYTE_STREAM_PREFIX + "Write",
            WriteRequest.getDefaultInstance(),
            WriteResponse.getDefaultInstance());

    public static final MethodDescriptor<QueryWriteStatusRequest, QueryWriteStatusResponse> QUERY_WRITE_STATUS =
            createMethod(
                    MethodType.UNARY,
                    BYTE_STREAM_PREFIX + "QueryWriteStatus",
                    QueryWriteStatusRequest.getDefaultInstance(),
                    QueryWriteStatusResponse.getDefaultInstance());

    private CacheMethods() {}

    private static <Q extends MessageLite, R extends MessageLite> MethodDescriptor<Q, R> createMethod(
            MethodType type, String fullName, Q defaultRequest, R defaultResponse) {
        return MethodDescriptor.newBuilder(
                        ProtoLiteUtils.marshaller(defaultRequest), ProtoLiteUtils.marshaller(defaultResponse))
                .setType(type)
                .setFullMethodName(fullName)
                .build();
    }
}
