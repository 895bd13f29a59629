package io.epochstore.net;

import io.epochstore.core.Limits;
import io.epochstore.core.codec.Codecs;
import io.epochstore.core.codec.VersionException;
import io.epochstore.core.message.Request;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * The requests that a client has sent before the server's handshake frame, encoded in an older version. The client sends
 * them again if the server selects that version, so a server of the client's own version costs no round trip.
 */
final class FallbackQueue {
    final int version;
    final FrameQueue frames = new FrameQueue();

    /** The requests that {@link #frames} lacks. */
    final Map<Long, String> errorsByRequestId = new LinkedHashMap<>();

    FallbackQueue(int version) {
        this.version = version;
    }

    void addRequest(long requestId, long timing, Request request) {
        try {
            // An older version only omits components, so a request that fitted into a frame still does.
            frames.addFrame(
                    requestId, timing, Codecs.derive(Request.class, version), request, Limits.MAX_REQUEST_FRAME_BYTES);
        } catch (VersionException e) {
            errorsByRequestId.put(requestId, String.valueOf(e.getMessage()));
        }
    }
}
