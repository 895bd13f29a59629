package io.epochstore.cli.common;

import io.epochstore.core.Digest;
import io.epochstore.core.runtime.Endpoint;
import io.epochstore.core.settings.Setting;
import io.epochstore.core.settings.Unit;
import io.epochstore.ledger.raft.rpc.MemberAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.UUID;
import java.util.function.Function;
import picocli.CommandLine;

/** The syntax of option values, on the command line and in configuration files. */
public final class Parsers {
    /** Splits the elements of a list. It leaves a text of only commas whole, which would otherwise count as an absent option. */
    public static final String COMMA = "(?!^[\\h,]*$)(?<![\\h,])\\h*,\\h*";

    private Parsers() {}

    /** Applies to the subcommands that {@code commandLine} has at the time of the call. */
    public static CommandLine configureParser(CommandLine commandLine) {
        return commandLine
                .setExpandAtFiles(false)
                .setCaseInsensitiveEnumValuesAllowed(true)
                .registerConverter(
                        Duration.class, createConverter(text -> Duration.ofNanos(Unit.DURATION.parseInput(text))))
                .registerConverter(Digest.class, createConverter(Parsers::parseDigest))
                .registerConverter(Path.class, createConverter(PathArguments::parsePath))
                .registerConverter(UUID.class, createConverter(Parsers::parseUuid))
                .registerConverter(Endpoint.class, createConverter(Endpoint::parse))
                .registerConverter(MemberAddress.class, createConverter(MemberAddress::parse));
    }

    /** Returns the checked values of {@code KEY=VALUE} arguments, by each setting's canonical key. */
    public static Map<String, String> parseSettings(List<String> arguments) {
        Map<String, String> valuesByKey = new TreeMap<>();
        for (String argument : arguments) {
            String[] parts = argument.split("=", 2);
            if (parts.length != 2) {
                throw new IllegalArgumentException("'%s' is not KEY=VALUE".formatted(argument));
            }
            Setting setting = Setting.parseKey(parts[0]);
            setting.checkSyntax(parts[1]);
            setting.checkValue(parts[1]);
            if (valuesByKey.put(setting.getKey(), parts[1]) != null) {
                throw new IllegalArgumentException("the setting %s is named twice".formatted(setting.getKey()));
            }
        }
        return valuesByKey;
    }

    /** Ignores white space, and the byte-order mark that {@code $(cat FILE)} passes on. */
    public static Digest parseDigest(String text) {
        return Digest.parse(text.replaceFirst("^\uFEFF", "").strip());
    }

    /** Converts a size such as {@code 4TiB}. */
    public static final class ByteCountConverter implements CommandLine.ITypeConverter<Long> {
        @Override
        public Long convert(String text) throws Exception {
            return createConverter(Unit.BYTES::parseInput).convert(text);
        }
    }

    /** {@link UUID#fromString} alone would accept a truncated ID. */
    private static UUID parseUuid(String text) {
        if (!text.matches("\\p{XDigit}{8}(-\\p{XDigit}{4}){3}-\\p{XDigit}{12}")) {
            throw new IllegalArgumentException("'%s' is not a UUID such as `uuidgen` prints".formatted(text));
        }
        return UUID.fromString(text);
    }

    private static <T> CommandLine.ITypeConverter<T> createConverter(Function<String, T> parser) {
        return text -> {
            try {
                return parser.apply(text);
            } catch (IllegalArgumentException e) {
                throw new CommandLine.TypeConversionException(e.getMessage());
            }
        };
    }
}
