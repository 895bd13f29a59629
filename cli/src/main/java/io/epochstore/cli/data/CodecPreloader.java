package io.epochstore.cli.data;

import io.epochstore.core.message.Request;
import io.epochstore.core.message.Response;
import java.util.Objects;

/** Generates the wire protocol's codecs while the arguments are parsed. Both are slow in a new JVM; see {@code journal/trees.md}. */
public final class CodecPreloader {
    private CodecPreloader() {}

    public static void startPreloading() {
        Thread.ofPlatform().name("codec-preloader").daemon().start(CodecPreloader::loadCodecs);
    }

    /** Called before a client is built too, since two threads that initialize the messages' classes can deadlock. */
    static synchronized void loadCodecs() {
        Objects.requireNonNull(Request.CODEC);
        Objects.requireNonNull(Response.CODEC);
    }
}
