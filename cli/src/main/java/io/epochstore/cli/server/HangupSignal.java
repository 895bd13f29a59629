package io.epochstore.cli.server;

import io.epochstore.core.process.CFunction;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandleProxies;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodType;
import org.slf4j.LoggerFactory;

/** SIGHUP. The JDK's only API for it is {@code sun.misc.Signal}, whose direct use is a warning that cannot be suppressed. */
final class HangupSignal {
    private static final int SIGHUP = 1;
    private static final int SIG_DFL = 0;

    private HangupSignal() {}

    /** Has each signal run {@code handler} on a new thread, instead of ending the JVM. */
    static void setHandler(Runnable handler) {
        // The JVM silently installs no handler for a signal that is ignored, as this one is under nohup.
        var setDisposition = new CFunction("signal");
        if (setDisposition.isSupported()) {
            setDisposition.call(SIGHUP, SIG_DFL, 0, 0, 0);
        }
        try {
            Class<?> signalType = Class.forName("sun.misc.Signal");
            Class<?> handlerType = Class.forName("sun.misc.SignalHandler");
            MethodHandle run = MethodHandles.publicLookup()
                    .findVirtual(Runnable.class, "run", MethodType.methodType(void.class))
                    .bindTo(handler);
            Object proxy = MethodHandleProxies.asInterfaceInstance(
                    handlerType, MethodHandles.dropArguments(run, 0, signalType));
            Object signal = signalType.getConstructor(String.class).newInstance("HUP");
            signalType.getMethod("handle", signalType, handlerType).invoke(null, signal, proxy);
        } catch (ReflectiveOperationException e) {
            LoggerFactory.getLogger(HangupSignal.class).warn("SIGHUP cannot reload the configuration in this JVM", e);
        }
    }
}
