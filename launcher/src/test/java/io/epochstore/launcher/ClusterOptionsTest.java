package io.epochstore.launcher;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class ClusterOptionsTest {
    @ParameterizedTest
    @CsvSource({"384MiB,393216k", "384m,393216k", "1G,1048576k", "1.5gib,1572864k", "512MB,500000k"})
    void convertsAHeapSizeToTheSyntaxOfTheJvm(String size, String expectedSize) {
        assertThat(new ClusterOptions().setHeapSize(size).toProcessOptions().heapSize())
                .isEqualTo(expectedSize);
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "large", "384", "-1g", "384x", "1m"})
    void refusesAnInvalidHeapSize(String size) {
        assertThatIllegalArgumentException()
                .isThrownBy(() -> new ClusterOptions().setHeapSize(size))
                .withMessage("heap size is '%s', expected at least 16MiB, such as 384MiB or 384m", size);
    }
}
