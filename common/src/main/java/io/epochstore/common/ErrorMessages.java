package io.epochstore.common;

import java.nio.file.AccessDeniedException;
import java.nio.file.DirectoryNotEmptyException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.FileSystemException;
import java.nio.file.NoSuchFileException;
import java.nio.file.NotDirectoryException;
import java.util.Collection;
import java.util.Objects;
import java.util.stream.Collectors;
import tools.jackson.core.JacksonException;
import tools.jackson.core.TokenStreamLocation;
import tools.jackson.core.exc.InputCoercionException;
import tools.jackson.core.exc.StreamConstraintsException;
import tools.jackson.core.exc.StreamReadException;
import tools.jackson.databind.exc.MismatchedInputException;
import tools.jackson.databind.exc.UnrecognizedPropertyException;

/** Describes the errors of files and JSON documents for a user. The exceptions' own text names Java classes, or only a path. */
public final class ErrorMessages {
    private ErrorMessages() {}

    public static String describeError(Throwable error) {
        return switch (error) {
            case JacksonException e -> describeJsonError(e);
            case FileSystemException e when e.getReason() != null -> String.valueOf(e.getMessage());
            case NoSuchFileException e -> e.getFile() + ": no such file or directory";
            case AccessDeniedException e -> e.getFile() + ": permission denied";
            case FileAlreadyExistsException e -> e.getFile() + ": already exists";
            case NotDirectoryException e -> e.getFile() + ": not a directory";
            case DirectoryNotEmptyException e -> e.getFile() + ": directory not empty";
            default -> Objects.requireNonNullElse(error.getMessage(), error.toString());
        };
    }

    private static String describeJsonError(JacksonException error) {
        return switch (error) {
            case UnrecognizedPropertyException e ->
                "unknown field '%s', expected one of %s".formatted(e.getPropertyName(), e.getKnownPropertyIds());
            case MismatchedInputException e when e.getPath().isEmpty() -> "expected exactly one object";
            case MismatchedInputException e
            when e.getTargetType() != null -> "%s must be %s".formatted(formatPath(e), describeType(e.getTargetType()));
            case InputCoercionException e -> formatPath(e) + " is out of range";
            case StreamConstraintsException _ -> "a value is too long or too deeply nested";
            // The rest of the message advises on the parser's options.
            case StreamReadException e ->
                "malformed JSON%s: %s"
                        .formatted(formatLocation(e), e.getOriginalMessage().split(": | \\(", 2)[0]);
            default ->
                formatPath(error) + " is invalid"
                        + (error.getCause() instanceof IllegalArgumentException cause ? ": " + cause.getMessage() : "");
        };
    }

    private static String describeType(Class<?> type) {
        if (type == boolean.class || type == Boolean.class) {
            return "true or false";
        }
        if (type == double.class || type == Double.class) {
            return "a number";
        }
        if (type.isPrimitive() || Number.class.isAssignableFrom(type)) {
            return "an integer";
        }
        if (type.isArray() || Collection.class.isAssignableFrom(type)) {
            return "an array";
        }
        if (type == String.class) {
            return "a string";
        }
        return type.isRecord() ? "an object" : "a valid value";
    }

    private static String formatPath(JacksonException error) {
        String path = error.getPath().stream()
                .map(step ->
                        step.getPropertyName() != null ? "." + step.getPropertyName() : "[" + step.getIndex() + "]")
                .collect(Collectors.joining());
        return path.isEmpty() ? "the document" : "'%s'".formatted(path.replaceFirst("^\\.", ""));
    }

    private static String formatLocation(JacksonException error) {
        TokenStreamLocation location = error.getLocation();
        return location == null ? "" : " at line %d, column %d".formatted(location.getLineNr(), location.getColumnNr());
    }
}
