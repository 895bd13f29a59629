package org.apache.ratis.server.storage;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.epochstore.ledger.raft.ratis.OrderedMetadataFile;
import io.epochstore.ledger.raft.ratis.RatisTypes;
import io.epochstore.ledger.raft.storage.RecordFile;
import java.io.File;
import java.io.IOException;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Map;
import java.util.Properties;
import java.util.function.Consumer;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.server.RaftConfiguration;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.RaftServerConfigKeys.Log.CorruptionPolicy;
import org.apache.ratis.server.raftlog.LogProtoUtils;
import org.apache.ratis.util.MemoizedCheckedSupplier;
import org.apache.ratis.util.SizeInBytes;

/**
 * Epochstore's replacement for the way in which Ratis 3.3.1 stores the term, the vote and the voters. Ratis renames its
 * temporary file even if the write has failed, so a full disk empties those files. The constructor is package-private.
 */
public final class AtomicRaftStorage extends RaftStorageImpl {
    private final Consumer<IOException> failureHandler;
    private final RaftStorageMetadataFile metadataFile = new OrderedMetadataFile(new MetadataFile());

    private AtomicRaftStorage(Path directory, Consumer<IOException> failureHandler) {
        super(directory.toFile(), SizeInBytes.ZERO, StartupOption.RECOVER, CorruptionPolicy.EXCEPTION);
        this.failureHandler = failureHandler;
    }

    /** Called before {@code division} starts. {@code failureHandler} is told of every failed write. */
    public static void installInto(
            RaftServer.Division division, Path groupDirectory, Consumer<IOException> failureHandler) {
        RatisTypes.replaceField(
                RatisTypes.readField(division, "state"), "raftStorage", MemoizedCheckedSupplier.valueOf(() -> {
                    var storage = new AtomicRaftStorage(groupDirectory, failureHandler);
                    storage.initialize();
                    return storage;
                }));
    }

    /** Repeats a format that has left only an empty file. */
    @Override
    public void initialize() throws IOException {
        File file = getStorageDir().getMetaFile();
        if (Arrays.equals(file.getParentFile().list(), new String[] {file.getName()}) && file.length() == 0) {
            Files.delete(file.toPath());
        }
        super.initialize();
    }

    @Override
    public RaftStorageMetadataFile getMetadataFile() {
        return metadataFile;
    }

    @Override
    public void writeRaftConfiguration(LogEntryProto entry) throws IOException {
        replaceFile(getStorageDir().getMetaConfFile(), entry.toByteArray());
        deleteBootstrapConfiguration();
    }

    @Override
    public void writeBootstrapConfiguration(RaftConfiguration configuration) throws IOException {
        replaceFile(
                getStorageDir().getBootstrapConfFile(),
                LogProtoUtils.toRaftConfigurationProtoBuilder(configuration)
                        .build()
                        .toByteArray());
    }

    /** The files of a directory share one temporary file. */
    private synchronized void replaceFile(File file, byte[] content) throws IOException {
        try {
            RecordFile.replaceFile(file.toPath(), content);
        } catch (IOException e) {
            failureHandler.accept(e);
            throw e;
        }
    }

    private final class MetadataFile implements RaftStorageMetadataFile {
        @Override
        public RaftStorageMetadata getMetadata() throws IOException {
            return RaftStorageMetadataFileImpl.load(getStorageDir().getMetaFile());
        }

        @Override
        public void persist(RaftStorageMetadata metadata) throws IOException {
            Properties properties = new Properties();
            properties.putAll(Map.of(
                    "term", String.valueOf(metadata.getTerm()), "votedFor", String.valueOf(metadata.getVotedFor())));
            StringWriter text = new StringWriter();
            properties.store(text, null);
            replaceFile(getStorageDir().getMetaFile(), text.toString().getBytes(UTF_8));
        }
    }
}
