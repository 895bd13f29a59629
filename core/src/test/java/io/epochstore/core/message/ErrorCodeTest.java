package io.epochstore.core.message;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochstore.core.codec.Codecs;
import io.epochstore.core.version.ProcessVersion;
import org.junit.jupiter.api.Test;

class ErrorCodeTest {
    /** A server replaces a failure that its caller cannot decode by {@code INCOMPATIBLE_VERSION}, which names the wrong cause. */
    @Test
    void oldestSupportedClientKnowsEveryCode() {
        assertThat(ErrorCode.values())
                .allMatch(code -> Codecs.getFirstVersion(code) <= ProcessVersion.CURRENT.minVersion());
    }
}
