package io.epochstore.node.grpc;

import com.google.protobuf.ByteString;
import io.grpc.StatusRuntimeException;

/** Turns the data of a write's messages into the blob's content, in pieces of bounded size. */
interface ContentDecoder extends AutoCloseable {
    /** Supplies a message's data, after {@link #readContent} has exhausted the previous one. */
    void setInput(ByteString data);

    /** Returns the next piece, which is empty if the input is exhausted. Throws {@link StatusRuntimeException} for invalid data. */
    ByteString readContent();

    @Override
    default void close() {}

    /** The decoder of an uncompressed write. */
    final class Identity implements ContentDecoder {
        private ByteString input = ByteString.EMPTY;

        @Override
        public void setInput(ByteString data) {
            input = data;
        }

        @Override
        public ByteString readContent() {
            ByteString content = input;
            input = ByteString.EMPTY;
            return content;
        }
    }
}
