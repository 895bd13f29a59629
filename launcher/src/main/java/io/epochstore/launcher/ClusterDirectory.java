package io.epochstore.launcher;

import java.nio.file.Path;
import java.util.List;
import java.util.function.UnaryOperator;
import javax.net.ssl.SSLContext;
import org.jspecify.annotations.Nullable;

final class ClusterDirectory {
    private final Path path;

    ClusterDirectory(Path path) {
        this.path = path;
    }

    Path getPath() {
        return path;
    }

    void createIfAbsent(ClusterOptions options, PortAllocator ports) {
        throw new UnsupportedOperationException();
    }

    @Nullable
    SSLContext findSslContext() {
        return null;
    }

    List<String> addNodes(int count, PortAllocator ports) {
        throw new UnsupportedOperationException();
    }

    String addLedgerMember(PortAllocator ports) {
        throw new UnsupportedOperationException();
    }

    void updateManifest(UnaryOperator<ClusterManifest> change) {
        throw new UnsupportedOperationException();
    }

    List<String> prepareArguments(ClusterManifest manifest, ProcessEntry entry) {
        throw new UnsupportedOperationException();
    }
}
