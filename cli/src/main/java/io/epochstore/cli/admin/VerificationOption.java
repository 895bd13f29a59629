package io.epochstore.cli.admin;

import io.epochstore.admin.api.OperationRequest;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The override of {@code verification_max_age} in the commands that request a maintenance. The ledger validates it. */
final class VerificationOption {
    @Option(
            names = "--verification-max-age",
            paramLabel = "AGE",
            description =
                    "Peers do not read the copies that they verified or wrote within this time, such as 14d, 0 or unlimited. Default: verification_max_age.")
    @Nullable
    String maxAge;

    OperationRequest completeRequest(OperationRequest request) {
        return request.withVerificationMaxAge(maxAge);
    }
}
