package io.epochstore.store.disk;

import io.epochstore.core.disk.DescriptorLimitException;
import io.epochstore.core.disk.DiskFullException;
import io.epochstore.core.process.CFunction;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Map;

/** The C library's file functions that the store calls, and the exceptions for their errors. */
enum LibC {
    OPEN("open"),
    CLOSE("close"),
    PREAD("pread"),
    PREADV2("preadv2"),
    PWRITE("pwrite"),
    PWRITEV("pwritev"),
    FDATASYNC("fdatasync"),
    FTRUNCATE("ftruncate"),
    FALLOCATE("fallocate"),
    POSIX_FADVISE("posix_fadvise"),
    MADVISE("madvise"),
    STATX("statx"),
    GETPAGESIZE("getpagesize"),
    SYSCALL("syscall");

    static final int EPERM = 1;
    static final int EINVAL = 22;
    static final int EOPNOTSUPP = 95;

    static final int ENOENT = 2;
    private static final int EINTR = 4;
    static final int ENFILE = 23;
    static final int EMFILE = 24;
    static final int ENOSPC = 28;
    static final int EDQUOT = 122;
    private static final Map<Integer, String> ERROR_TEXTS =
            Map.of(5, "input/output error", 13, "permission denied", 30, "read-only file system");

    @SuppressWarnings("ImmutableEnumChecker") // It has only final fields, and never writes to its address.
    private final CFunction function;

    LibC(String functionName) {
        function = new CFunction(functionName);
    }

    static boolean isSupported() {
        return Arrays.stream(values()).allMatch(constant -> constant.function.isSupported());
    }

    /** Returns the function's result, or the negated {@code errno}. Repeats a call that a signal has interrupted. */
    int call(long first, long second, long third, long fourth, long fifth) {
        while (true) {
            int result = function.call(first, second, third, fourth, fifth);
            if (result != -EINTR || this == CLOSE) {
                return result;
            }
        }
    }

    /** Returns a result of {@link #call}, or throws the exception for its {@code errno}. */
    int checkResult(int result, Path path) throws IOException {
        if (result >= 0) {
            return result;
        }
        String prefix = "%s of %s failed with errno=%d".formatted(function, path, -result);
        throw switch (-result) {
            case ENOENT -> new NoSuchFileException(path.toString());
            case ENOSPC, EDQUOT -> new DiskFullException(prefix + " (no space left)");
            case ENFILE, EMFILE -> new DescriptorLimitException(prefix + " (too many open files)");
            default -> new IOException(prefix + " (" + ERROR_TEXTS.getOrDefault(-result, "see errno(3)") + ")");
        };
    }
}
