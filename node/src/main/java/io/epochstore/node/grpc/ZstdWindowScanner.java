package io.epochstore.node.grpc;

import com.google.protobuf.ByteString;

/** Finds the largest window of the zstd frames in a stream, before they are decoded. The format is that of RFC 8878, section 3.1. */
final class ZstdWindowScanner {
    /** The windows of zstd's default level, and of its level 19. */
    private static final int MIN_WINDOW_LOG = 21;

    static final int MAX_WINDOW_LOG = 23;

    private static final long FRAME_MAGIC_NUMBER = 0xfd2fb528L;
    private static final long SKIPPABLE_MAGIC_PREFIX = 0x184d2a5;
    private static final int SINGLE_SEGMENT_FLAG = 0x20;
    private static final int CHECKSUM_FLAG = 0x04;
    private static final int RUN_LENGTH_BLOCK_TYPE = 1;

    /** A little-endian field of the stream. */
    private enum Field {
        MAGIC_NUMBER(4),
        SKIPPABLE_SIZE(4),
        /** The header descriptor, and the window descriptor unless the frame is a single segment. */
        DESCRIPTORS(2),
        BLOCK_HEADER(3);

        final int byteCount;

        Field(int byteCount) {
            this.byteCount = byteCount;
        }
    }

    private Field field = Field.MAGIC_NUMBER;
    private long bytesBeforeField;
    private int fieldOffset;
    private long fieldValue;
    private int checksumBytes;
    private int windowLog = MIN_WINDOW_LOG;

    /** Takes the next bytes, and returns the base-2 logarithm of the window that the stream needs so far. */
    int scanData(ByteString data) {
        int offset = 0;
        while (windowLog < MAX_WINDOW_LOG && bytesBeforeField < data.size() - offset) {
            offset += (int) bytesBeforeField;
            bytesBeforeField = 0;
            fieldValue |= Byte.toUnsignedLong(data.byteAt(offset++)) << (Byte.SIZE * fieldOffset++);
            if (fieldOffset == field.byteCount) {
                field = parseField(fieldValue);
                fieldOffset = 0;
                fieldValue = 0;
            }
        }
        bytesBeforeField -= data.size() - offset;
        return windowLog;
    }

    /** Returns the next field, and sets the distance to it. */
    private Field parseField(long value) {
        return switch (field) {
            case MAGIC_NUMBER -> {
                if ((value >> 4) == SKIPPABLE_MAGIC_PREFIX) {
                    yield Field.SKIPPABLE_SIZE;
                }
                windowLog = value == FRAME_MAGIC_NUMBER ? windowLog : MAX_WINDOW_LOG;
                yield Field.DESCRIPTORS;
            }
            case SKIPPABLE_SIZE -> {
                bytesBeforeField = value;
                yield Field.MAGIC_NUMBER;
            }
            case DESCRIPTORS -> {
                parseDescriptors((int) value & 0xff, (int) value >> Byte.SIZE);
                yield Field.BLOCK_HEADER;
            }
            case BLOCK_HEADER -> {
                boolean isLastBlock = (value & 1) != 0;
                long blockBytes = ((value >> 1) & 3) == RUN_LENGTH_BLOCK_TYPE ? 1 : value >> 3;
                bytesBeforeField = blockBytes + (isLastBlock ? checksumBytes : 0);
                yield isLastBlock ? Field.MAGIC_NUMBER : Field.BLOCK_HEADER;
            }
        };
    }

    private void parseDescriptors(int headerDescriptor, int windowDescriptor) {
        // Five bits of exponent above 2^10, and three of mantissa, which round up.
        int frameLog =
                (headerDescriptor & SINGLE_SEGMENT_FLAG) != 0 ? MAX_WINDOW_LOG : 10 + Math.ceilDiv(windowDescriptor, 8);
        windowLog = Math.clamp(frameLog, windowLog, MAX_WINDOW_LOG);
        checksumBytes = (headerDescriptor & CHECKSUM_FLAG) != 0 ? Integer.BYTES : 0;
        int dictionaryIdBytes = (1 << (headerDescriptor & 3)) >> 1;
        int contentSizeFlag = headerDescriptor >> 6;
        bytesBeforeField = dictionaryIdBytes + (contentSizeFlag == 0 ? 0 : 1L << contentSizeFlag);
    }
}
