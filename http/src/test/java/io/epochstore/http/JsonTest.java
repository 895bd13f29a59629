package io.epochstore.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class JsonTest {
    record Item(long size) {}

    record Body(List<String> nodes, boolean dryRun, List<Item> items) {}

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            {"nodes": "a"}                           | 'nodes' must be an array
            {"nodes": [{}]}                          | 'nodes[0]' must be a string
            {"dry_run": "maybe"}                     | 'dry_run' must be true or false
            {"items": [7]}                           | 'items[0]' must be an object
            {"items": [{"size": "large"}]}           | 'items[0].size' must be an integer
            {"items": [{"size": 99999999999999999999}]} | 'items[0].size' is out of range
            []                                       | expected exactly one object
            ``                                       | expected exactly one object
            {} {}                                    | expected exactly one object
            {"nodes": [                              | malformed JSON at line 1, column 12: Unexpected end-of-input
            {"dry_run": NaN}                         | malformed JSON at line 1, column 16: Non-standard token 'NaN'
            """)
    void errorNamesTheFieldAndNoJavaClass(String body, String expectedMessage) {
        assertThatThrownBy(() -> Json.parseRequest(body.getBytes(UTF_8), Body.class))
                .hasMessage("invalid JSON body: " + expectedMessage);
    }
}
