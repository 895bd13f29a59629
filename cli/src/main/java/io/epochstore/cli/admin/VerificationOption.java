package io.epochstore.cli.admin;

import io.epochstore.admin.api.OperationRequest;
import io.epochstore.core.settings.Unit;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.Option;
import picocli.CommandLine.TypeConversionException;

/** The override of {@code verification_max_age} in the commands that request a maintenance. */
final class VerificationOption {
    @Option(
            names = "--verification-max-age",
            paramLabel = "AGE",
            converter = AgeConverter.class,
            description =
                    "Peers do not read the copies that they verified or wrote within this time, such as 14d, 0 or unlimited. Default: verification_max_age.")
    @Nullable
    String maxAge;

    static final class AgeConverter implements ITypeConverter<String> {
        @Override
        public String convert(String text) {
            try {
                return Unit.AGE.formatValue(Unit.AGE.parseInput(text));
            } catch (IllegalArgumentException e) {
                throw new TypeConversionException(e.getMessage());
            }
        }
    }

    OperationRequest completeRequest(OperationRequest request) {
        return request.withVerificationMaxAge(maxAge);
    }
}
