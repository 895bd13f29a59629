package io.epochstore.ledger.raft.storage;

import io.epochstore.core.codec.DecodeException;
import io.epochstore.ledger.state.LedgerFormat;
import io.epochstore.ledger.state.LedgerState;
import java.io.IOException;
import java.nio.file.Path;

/** A ledger state on disk. Snapshots and backups have the same format. */
public final class StateFile {
    record Content(byte[] encodedState) {}

    private static final RecordFile<Content> FORMAT =
            new RecordFile<>("ledger snapshot or backup", 0x45534c53, Content.class);

    private StateFile() {}

    public static byte[] encodeState(LedgerState state) {
        return FORMAT.encodeRecord(
                new Content(LedgerFormat.encodeSnapshot(state)), state.map().clusterVersion());
    }

    public static LedgerState readState(Path file) throws IOException {
        try {
            return LedgerFormat.decodeSnapshot(FORMAT.readRecord(file).encodedState());
        } catch (DecodeException e) {
            throw new IOException("cannot read %s: %s".formatted(file, e.getMessage()), e);
        }
    }

    /** Throws {@link IOException} if {@code file} is missing or damaged. */
    public static void verifyChecksum(Path file) throws IOException {
        FORMAT.readRecord(file);
    }

    public static void writeState(Path file, LedgerState state) throws IOException {
        FORMAT.writeRecord(
                file,
                new Content(LedgerFormat.encodeSnapshot(state)),
                state.map().clusterVersion());
    }
}
