package io.epochstore.core;

import java.lang.foreign.*;
import java.lang.invoke.MethodHandle;
import java.nio.ByteBuffer;
import java.security.MessageDigest;

/** Prototype: SHA-256 of the system's libcrypto. */
final class VariantHasher extends MessageDigest {
    private static final SymbolLookup LIBRARY = SymbolLookup.libraryLookup("libcrypto.so.3", Arena.global());
    private static final MethodHandle CALL = Linker.nativeLinker().downcallHandle(FunctionDescriptor.ofVoid(ValueLayout.JAVA_LONG, ValueLayout.JAVA_LONG, ValueLayout.JAVA_LONG));
    private static final MemorySegment INIT = LIBRARY.findOrThrow("SHA256_Init"), UPDATE = LIBRARY.findOrThrow("SHA256_Update"), FINAL = LIBRARY.findOrThrow("SHA256_Final");
    private final MemorySegment state = Arena.ofAuto().allocate(256 + 4096, 16);
    VariantHasher() { super("SHA-256"); engineReset(); }
    private static void callFunction(MemorySegment function, long a, long b, long c) {
        try { CALL.invokeExact(function, a, b, c); } catch (Throwable e) { throw new IllegalStateException(e); }
    }
    protected void engineUpdate(byte value) { engineUpdate(new byte[] {value}, 0, 1); }
    protected void engineUpdate(byte[] bytes, int offset, int length) {
        for (int index = 0; index < length; index += 4096) {
            int count = Math.min(4096, length - index);
            MemorySegment.copy(bytes, offset + index, state, ValueLayout.JAVA_BYTE, 256, count);
            callFunction(UPDATE, state.address(), state.address() + 256, count);
        }
    }
    protected void engineUpdate(ByteBuffer buffer) {
        if (!buffer.isDirect()) { super.engineUpdate(buffer); return; }
        callFunction(UPDATE, state.address(), MemorySegment.ofBuffer(buffer).address(), buffer.remaining());
        buffer.position(buffer.limit());
    }
    protected byte[] engineDigest() {
        callFunction(FINAL, state.address() + 256, state.address(), 0);
        engineReset();
        return state.asSlice(256, 32).toArray(ValueLayout.JAVA_BYTE);
    }
    protected void engineReset() { callFunction(INIT, state.address(), 0, 0); }
}
