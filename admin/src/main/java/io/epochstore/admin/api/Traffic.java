package io.epochstore.admin.api;

/** Rates over the last few seconds, as replicas count them. The latencies of a cluster are its worst node's. */
public record Traffic(
        long readsPerSecond,
        long readBytesPerSecond,
        long writesPerSecond,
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
}
