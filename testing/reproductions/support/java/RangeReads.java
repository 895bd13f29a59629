import io.epochstore.client.EpochstoreClient;
import io.epochstore.core.Digest;
import java.util.HexFormat;

/** Arguments: SEED OFFSET LENGTH DIGEST... Prints "DIGEST HEX" or "DIGEST error" for 8 range reads of each blob. */
public final class RangeReads {
    public static void main(String[] arguments) {
        try (var client = EpochstoreClient.builder().seeds(arguments[0]).build()) {
            for (int index = 3; index < arguments.length; index++) {
                for (int readIndex = 0; readIndex < 8; readIndex++) {
                    try {
                        byte[] range = client.getRange(
                                Digest.parse(arguments[index]),
                                Long.parseLong(arguments[1]),
                                Long.parseLong(arguments[2]));
                        System.out.println(
                                arguments[index] + " " + HexFormat.of().formatHex(range));
                    } catch (RuntimeException error) {
                        System.out.println(arguments[index] + " error");
                    }
                }
            }
        }
    }
}
