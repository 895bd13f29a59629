package io.epochstore.node.grpc;

import io.epochstore.core.Digest;
import io.epochstore.grpc.GrpcCall;
import io.epochstore.node.cache.ActionCache;
import io.epochstore.reapi.proto.ActionResult;
import io.epochstore.reapi.proto.GetActionResultRequest;
import io.epochstore.reapi.proto.UpdateActionResultRequest;
import io.grpc.Status;

/** {@code GetActionResult} and {@code UpdateActionResult}. Outputs are never inlined, which the API leaves to the server. */
record ActionCacheHandler(ActionCache cache) {
    private record Caller(GrpcCall<?> call) implements ActionCache.Caller {
        @Override
        public long getRemainingNanos() {
            return call.getRemainingNanos(ActionCache.DEFAULT_CALLER_TIMEOUT_NANOS);
        }

        @Override
        public boolean moveToBulkLoop() {
            return call.moveToBulkLoop();
        }
    }

    void getResult(GetActionResultRequest request, GrpcCall<ActionResult> call) {
        ApiStatuses.checkDigestFunction(request.getDigestFunctionValue());
        Digest actionDigest = BlobId.parse(request.getActionDigest()).digest();
        InstanceName instance = InstanceName.parsePermitted(request.getInstanceName(), call);
        cache.withNamespace(instance.namespaceName())
                .getResult(
                        instance.suffix(),
                        actionDigest,
                        new Caller(call),
                        result -> {
                            if (result == null) {
                                call.sendStatus(Status.NOT_FOUND.withDescription(
                                        "no usable result is cached for the action " + actionDigest));
                            } else {
                                call.runGuarded(() -> {
                                    call.reserveMemoryNow(result.getSerializedSize());
                                    call.sendResponse(result);
                                });
                            }
                        },
                        failure -> call.sendStatus(ApiStatuses.convertFailure(failure)));
    }

    void updateResult(UpdateActionResultRequest request, GrpcCall<ActionResult> call) {
        ApiStatuses.checkDigestFunction(request.getDigestFunctionValue());
        Digest actionDigest = BlobId.parse(request.getActionDigest()).digest();
        if (!request.hasActionResult()) {
            throw ApiStatuses.createInvalidArgument("action_result is missing");
        }
        // For the encoded value, and then for the response.
        call.reserveMemory(
                request.getActionResult().getSerializedSize(), () -> storeResult(request, actionDigest, call));
    }

    private void storeResult(UpdateActionResultRequest request, Digest actionDigest, GrpcCall<ActionResult> call) {
        InstanceName instance = InstanceName.parsePermitted(request.getInstanceName(), call);
        Runnable releaseMemory = call.retainMemory();
        cache.withNamespace(instance.namespaceName())
                .putResult(instance.suffix(), actionDigest, request.getActionResult(), failure -> {
                    releaseMemory.run();
                    if (failure == null) {
                        call.sendResponse(request.getActionResult());
                    } else {
                        call.sendStatus(ApiStatuses.convertFailure(failure));
                    }
                });
    }
}
