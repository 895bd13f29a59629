package io.epochstore.node.grpc;

import static io.epochstore.grpc.GrpcRoute.createForSingleRequest;

import io.epochstore.core.Limits;
import io.epochstore.core.process.SchedulerSample;
import io.epochstore.core.runtime.EventLoop;
import io.epochstore.grpc.CacheMethods;
import io.epochstore.grpc.GrpcCall;
import io.epochstore.grpc.GrpcRoute;
import io.epochstore.net.security.Role;
import io.epochstore.node.cache.ActionCache;
import io.epochstore.node.service.BlobService;
import io.epochstore.reapi.proto.AbsoluteSymlinkPolicy;
import io.epochstore.reapi.proto.ActionCacheUpdateCapabilities;
import io.epochstore.reapi.proto.ApiVersion;
import io.epochstore.reapi.proto.CacheCapabilities;
import io.epochstore.reapi.proto.Compressor;
import io.epochstore.reapi.proto.DigestFunction;
import io.epochstore.reapi.proto.GetCapabilitiesRequest;
import io.epochstore.reapi.proto.ServerCapabilities;
import java.util.List;

/** The routes of the cache services on one loop. */
public final class CacheServices {
    private static final ServerCapabilities CAPABILITIES = ServerCapabilities.newBuilder()
            .setLowApiVersion(ApiVersion.newBuilder().setMajor(2))
            .setHighApiVersion(ApiVersion.newBuilder().setMajor(2).setMinor(3))
            .setCacheCapabilities(CacheCapabilities.newBuilder()
                    .addDigestFunctions(DigestFunction.SHA256)
                    .setMaxBatchTotalSizeBytes(BatchHandler.ADVERTISED_BATCH_BYTES)
                    .setMaxCasBlobSizeBytes(Limits.MAX_BLOB_BYTES)
                    .setSymlinkAbsolutePathStrategy(AbsoluteSymlinkPolicy.ALLOWED))
            .build();

    private CacheServices() {}

    /** Returns the routes, whose handlers must run on {@code loop}. All loops of a node share {@code writes}. */
    public static List<GrpcRoute<?, ?>> createRoutes(
            EventLoop loop, BlobService service, ActionCache actionCache, WriteRegistry writes) {
        ZstdLibrary.tryLoadLibrary(loop);
        var batches = new BatchHandler(service, new CheckQueue(loop, SchedulerSample::readOwnWaitNanos));
        var actions = new ActionCacheHandler(actionCache);
        return List.of(
                createForSingleRequest(CacheMethods.GET_ACTION_RESULT, Role.READ, actions::getResult),
                createForSingleRequest(CacheMethods.UPDATE_ACTION_RESULT, Role.WRITE, actions::updateResult),
                createForSingleRequest(
                        CacheMethods.GET_CAPABILITIES,
                        Role.READ,
                        (request, call) -> sendCapabilities(loop, service, request, call)),
                createForSingleRequest(CacheMethods.FIND_MISSING_BLOBS, Role.READ, batches::findMissingBlobs),
                createForSingleRequest(CacheMethods.BATCH_READ_BLOBS, Role.READ, batches::readBlobs),
                createForSingleRequest(CacheMethods.BATCH_UPDATE_BLOBS, Role.WRITE, batches::updateBlobs),
                createForSingleRequest(CacheMethods.GET_TREE, Role.READ, (request, call) -> {
                    if (!call.moveToBulkLoop()) {
                        new TreeTraversal(service, request, call).readNextPage();
                    }
                }),
                createForSingleRequest(
                        CacheMethods.READ,
                        Role.READ,
                        (request, call) -> ReadCall.startRead(loop, service, request, call)),
                new GrpcRoute<>(CacheMethods.WRITE, Role.WRITE, call -> new WriteCall(loop, service, writes, call)),
                createForSingleRequest(
                        CacheMethods.QUERY_WRITE_STATUS,
                        Role.WRITE,
                        (request, call) -> WriteCall.queryStatus(service, writes, request, call)));
    }

    /** A client begins with this call, so a mistyped namespace fails its build at once. */
    private static void sendCapabilities(
            EventLoop loop, BlobService service, GetCapabilitiesRequest request, GrpcCall<ServerCapabilities> call) {
        String namespaceName = InstanceName.parse(request.getInstanceName()).namespaceName();
        boolean mayUpdate = call.getGrant().roles().contains(Role.WRITE)
                && call.getGrant().findNamespaceError(namespaceName) == null;
        service.withNamespace(namespaceName)
                .resolveNamespace(
                        _ -> call.sendResponse(describeCapabilities(loop, mayUpdate)),
                        failure -> call.sendStatus(ApiStatuses.convertFailure(failure)));
    }

    private static ServerCapabilities describeCapabilities(EventLoop loop, boolean mayUpdate) {
        ServerCapabilities.Builder capabilities = CAPABILITIES.toBuilder();
        capabilities
                .getCacheCapabilitiesBuilder()
                .setActionCacheUpdateCapabilities(
                        ActionCacheUpdateCapabilities.newBuilder().setUpdateEnabled(mayUpdate));
        if (ZstdLibrary.tryLoadLibrary(loop)) {
            capabilities.getCacheCapabilitiesBuilder().addSupportedCompressors(Compressor.ZSTD);
        }
        return capabilities.build();
    }
}
