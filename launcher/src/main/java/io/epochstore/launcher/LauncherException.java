package io.epochstore.launcher;

/** A local cluster cannot do what was asked. The message is meant for the user. */
public final class LauncherException extends RuntimeException {
    private static final long serialVersionUID = 1;

    public LauncherException(String message) {
        super(message);
    }

    public LauncherException(String message, Throwable cause) {
        super(message + ": " + cause, cause);
    }
}
