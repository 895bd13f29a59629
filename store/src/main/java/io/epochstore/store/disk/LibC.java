package io.epochstore.store.disk;

import io.epochstore.core.disk.DiskFullException;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemoryLayout;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.lang.invoke.MethodHandle;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;

/**
 * The C library's file functions on 64-bit Linux.
 *
 * <p>On x86-64 and AArch64 each of them takes up to five integers in registers and ignores the rest, so one downcall
 * handle serves all, and starting a process links only one stub. Every result that the store needs fits in 32 bits.
 */
enum LibC {
    OPEN("open"),
    CLOSE("close"),
    PREAD("pread"),
    PREADV2("preadv2"),
    PWRITE("pwrite"),
    FDATASYNC("fdatasync"),
    FTRUNCATE("ftruncate"),
    FALLOCATE("fallocate"),
    POSIX_FADVISE("posix_fadvise"),
    MADVISE("madvise"),
    STATX("statx");

    static final int EINVAL = 22;
    static final int EOPNOTSUPP = 95;

    private static final int ENOENT = 2;
    private static final int EINTR = 4;
    private static final int ENFILE = 23;
    private static final int EMFILE = 24;
    private static final int ENOSPC = 28;
    private static final int EDQUOT = 122;
    private static final Map<Integer, String> ERROR_TEXTS = Map.of(
            5,
            "input/output error",
            13,
            "permission denied",
            ENFILE,
            PortableFile.NO_DESCRIPTOR_TEXT + " in system",
            EMFILE,
            PortableFile.NO_DESCRIPTOR_TEXT,
            30,
            "read-only file system");

    private final String functionName;

    @SuppressWarnings("ImmutableEnumChecker") // The address of a function is never written to.
    private final MemorySegment address;

    LibC(String functionName) {
        this.functionName = functionName;
        address = Linker.nativeLinker().defaultLookup().find(functionName).orElse(MemorySegment.NULL);
    }

    /** Links the stub on first use, which is only on a supported system. */
    private static final class Downcall {
        static final ValueLayout WORD = ValueLayout.JAVA_LONG;
        static final MethodHandle HANDLE = Linker.nativeLinker()
                .downcallHandle(
                        FunctionDescriptor.of(ValueLayout.JAVA_INT, WORD, WORD, WORD, WORD, WORD),
                        Linker.Option.captureCallState("errno"));
        static final MemoryLayout STATE_LAYOUT = Linker.Option.captureStateLayout();
        static final long ERRNO_OFFSET = STATE_LAYOUT.byteOffset(MemoryLayout.PathElement.groupElement("errno"));
        static final ThreadLocal<MemorySegment> STATE =
                ThreadLocal.withInitial(() -> Arena.ofAuto().allocate(STATE_LAYOUT));
    }

    static boolean isSupported() {
        return System.getProperty("os.name").equals("Linux")
                && List.of("amd64", "aarch64").contains(System.getProperty("os.arch"))
                && Arrays.stream(values()).allMatch(function -> function.address.address() != 0);
    }

    /** Returns the function's result, or the negated {@code errno}. */
    int call(long first, long second, long third, long fourth, long fifth) {
        MemorySegment state = Downcall.STATE.get();
        while (true) {
            int result;
            try {
                result = (int) Downcall.HANDLE.invokeExact(address, state, first, second, third, fourth, fifth);
            } catch (Throwable e) {
                throw new IllegalStateException("cannot call " + functionName, e);
            }
            int errno = result < 0 ? state.get(ValueLayout.JAVA_INT, Downcall.ERRNO_OFFSET) : 0;
            if (errno != EINTR || this == CLOSE) {
                return result < 0 ? -errno : result;
            }
        }
    }

    /** Returns a result of {@link #call}, or throws the exception for its {@code errno}. */
    int checkResult(int result, Path path) throws IOException {
        if (result >= 0) {
            return result;
        }
        String prefix = "%s of %s failed with errno=%d".formatted(functionName, path, -result);
        throw switch (-result) {
            case ENOENT -> new NoSuchFileException(path.toString());
            case ENOSPC, EDQUOT -> new DiskFullException(prefix + " (no space left)");
            default -> new IOException(prefix + " (" + ERROR_TEXTS.getOrDefault(-result, "see errno(3)") + ")");
        };
    }
}
