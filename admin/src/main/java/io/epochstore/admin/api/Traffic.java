package io.epochstore.admin.api;

import tools.jackson.core.JsonGenerator;
import tools.jackson.databind.SerializationContext;
import tools.jackson.databind.ValueSerializer;
import tools.jackson.databind.annotation.JsonSerialize;

/**
 * Rates over the last few seconds, as replicas count them. The latencies of a cluster are its worst node's. The request
 * rates become integers only in JSON, since the rounding errors of many nearly idle nodes would add up.
 */
public record Traffic(
        @JsonSerialize(using = Traffic.RoundingSerializer.class)
        double readsPerSecond,

        long readBytesPerSecond,

        @JsonSerialize(using = Traffic.RoundingSerializer.class)
        double writesPerSecond,

        long writeBytesPerSecond,
        long movedBytesPerSecond,
        long readP99Micros,
        long writeP99Micros) {

    public static final Traffic NONE = new Traffic(0, 0, 0, 0, 0, 0, 0);

    public Traffic addTraffic(Traffic other) {
        return new Traffic(
                readsPerSecond + other.readsPerSecond,
                readBytesPerSecond + other.readBytesPerSecond,
                writesPerSecond + other.writesPerSecond,
                writeBytesPerSecond + other.writeBytesPerSecond,
                movedBytesPerSecond + other.movedBytesPerSecond,
                Math.max(readP99Micros, other.readP99Micros),
                Math.max(writeP99Micros, other.writeP99Micros));
    }

    static final class RoundingSerializer extends ValueSerializer<Double> {
        @Override
        public void serialize(Double value, JsonGenerator generator, SerializationContext context) {
            generator.writeNumber(Math.round(value));
        }
    }
}
