package io.epochstore.core.process;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemoryLayout;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.lang.invoke.MethodHandle;
import java.util.List;

/**
 * A function of the C library on 64-bit Linux, with up to five integer or address arguments and a 32-bit result.
 * Thread-safe.
 *
 * <p>On x86-64 and AArch64 such a function takes its arguments in registers and ignores the rest, so one downcall
 * handle serves all, and starting a process links only one stub.
 */
public final class CFunction {
    private final String name;
    private final MemorySegment address;

    /** Links the stub on first use. */
    private static final class Downcall {
        static final ValueLayout WORD = ValueLayout.JAVA_LONG;

        @SuppressWarnings("restricted")
        static final MethodHandle HANDLE = Linker.nativeLinker()
                .downcallHandle(
                        FunctionDescriptor.of(ValueLayout.JAVA_INT, WORD, WORD, WORD, WORD, WORD, WORD),
                        Linker.Option.captureCallState("errno"));

        static final MemoryLayout STATE_LAYOUT = Linker.Option.captureStateLayout();
        static final long ERRNO_OFFSET = STATE_LAYOUT.byteOffset(MemoryLayout.PathElement.groupElement("errno"));
        static final ThreadLocal<MemorySegment> STATE =
                ThreadLocal.withInitial(() -> Arena.ofAuto().allocate(STATE_LAYOUT));
    }

    public CFunction(String name) {
        this.name = name;
        address = Linker.nativeLinker().defaultLookup().find(name).orElse(MemorySegment.NULL);
    }

    /** Whether this system has the function, and the calling convention that {@link #call} relies on. */
    public boolean isSupported() {
        return System.getProperty("os.name").equals("Linux")
                && List.of("amd64", "aarch64").contains(System.getProperty("os.arch"))
                && address.address() != 0;
    }

    /** Returns the function's result, or the negated {@code errno} if that result is negative. A sixth argument is 0. */
    public int call(long first, long second, long third, long fourth, long fifth) {
        MemorySegment state = Downcall.STATE.get();
        int result;
        try {
            result = (int) Downcall.HANDLE.invokeExact(address, state, first, second, third, fourth, fifth, 0L);
        } catch (Throwable e) {
            throw new IllegalStateException("cannot call " + name, e);
        }
        return result < 0 ? -state.get(ValueLayout.JAVA_INT, Downcall.ERRNO_OFFSET) : result;
    }

    @Override
    public String toString() {
        return name;
    }
}
