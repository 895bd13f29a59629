package io.epochstore.node.cache;

import com.google.protobuf.InvalidProtocolBufferException;
import io.epochstore.core.Digest;
import io.epochstore.reapi.BoundedParser;
import io.epochstore.reapi.SizedDigests;
import io.epochstore.reapi.proto.ActionResult;
import io.epochstore.reapi.proto.Directory;
import io.epochstore.reapi.proto.DirectoryNode;
import io.epochstore.reapi.proto.OutputDirectory;
import io.epochstore.reapi.proto.SizedDigest;
import io.epochstore.reapi.proto.Tree;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/**
 * The blobs to which one message refers directly. The empty blob is omitted, since the Remote Execution API defines it as present.
 * Each factory returns nothing if the message or one of its digests is malformed.
 *
 * @param blobs includes those of {@code listings}
 */
record OutputReferences(List<Blob> blobs, List<Listing> listings) {
    record Blob(Digest digest, long size) {}

    /** A blob that refers to further blobs: a {@link Tree}, or else a {@link Directory}. */
    record Listing(Digest digest, long size, boolean isTree) {}

    private interface Collector {
        void addReferences(OutputReferences references) throws InvalidProtocolBufferException;
    }

    static Optional<OutputReferences> fromResult(ActionResult result) {
        return collectReferences(references -> references.addResult(result));
    }

    static Optional<OutputReferences> fromListing(Listing listing, byte[] content) {
        return collectReferences(references -> {
            if (listing.isTree()) {
                references.addTree(BoundedParser.parseMessage(Tree.getDefaultInstance(), content));
            } else {
                Directory directory = BoundedParser.parseMessage(Directory.getDefaultInstance(), content);
                references.addFiles(directory);
                directory.getDirectoriesList().forEach(child -> references.addListing(child.getDigest(), false));
            }
        });
    }

    private static Optional<OutputReferences> collectReferences(Collector collector) {
        var references = new OutputReferences(new ArrayList<>(), new ArrayList<>());
        try {
            collector.addReferences(references);
            return Optional.of(references);
        } catch (InvalidProtocolBufferException | IllegalArgumentException e) {
            return Optional.empty();
        }
    }

    private void addResult(ActionResult result) {
        result.getOutputFilesList().forEach(file -> addBlob(file.getDigest()));
        if (result.hasStdoutDigest()) {
            addBlob(result.getStdoutDigest());
        }
        if (result.hasStderrDigest()) {
            addBlob(result.getStderrDigest());
        }
        for (OutputDirectory directory : result.getOutputDirectoriesList()) {
            if (directory.hasTreeDigest() || !directory.hasRootDirectoryDigest()) {
                addListing(directory.getTreeDigest(), true);
            }
            if (directory.hasRootDirectoryDigest()) {
                addListing(directory.getRootDirectoryDigest(), false);
            }
        }
    }

    private void addTree(Tree tree) {
        Set<Digest> childDigests = new HashSet<>(Set.of(SizedDigests.EMPTY_DIGEST));
        tree.getChildrenList().forEach(child -> childDigests.add(Digest.compute(child.toByteArray())));
        Stream.concat(Stream.of(tree.getRoot()), tree.getChildrenList().stream())
                .forEach(directory -> {
                    addFiles(directory);
                    for (DirectoryNode child : directory.getDirectoriesList()) {
                        if (!childDigests.contains(SizedDigests.parseDigest(child.getDigest()))) {
                            throw new IllegalArgumentException("the tree lacks the directory name=" + child.getName());
                        }
                    }
                });
    }

    private void addFiles(Directory directory) {
        directory.getFilesList().forEach(file -> addBlob(file.getDigest()));
    }

    private void addListing(SizedDigest message, boolean isTree) {
        if (addBlob(message)) {
            listings.add(new Listing(blobs.getLast().digest(), message.getSizeBytes(), isTree));
        }
    }

    private boolean addBlob(SizedDigest message) {
        Digest digest = SizedDigests.parseDigest(message);
        boolean isEmptyBlob = digest.equals(SizedDigests.EMPTY_DIGEST) && message.getSizeBytes() == 0;
        return !isEmptyBlob && blobs.add(new Blob(digest, message.getSizeBytes()));
    }
}
