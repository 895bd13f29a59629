package io.epochstore.client.tree;

import io.epochstore.client.tree.SourceDirectory.SourceFile;
import io.epochstore.client.tree.TreeEntry.DirectoryId;
import io.epochstore.core.Digest;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Stores a scanned directory: the files, then the subdirectories, then the root. So a saved root implies a saved tree. */
final class TreeUpload {
    private final BatchUploader uploader;
    private final ProgressTracker progress;

    /** For each directory, the results in the order of its files. */
    private final IdentityHashMap<SourceDirectory, SavedFile[]> savedFiles = new IdentityHashMap<>();

    TreeUpload(BatchUploader uploader, ProgressTracker progress) {
        this.uploader = uploader;
        this.progress = progress;
    }

    DirectoryId uploadTree(SourceDirectory root, Path path) throws IOException {
        uploadFiles(root, path);
        uploader.awaitUploads();
        byte[] rootContent = encodeDirectory(root, path);
        uploader.awaitSuccess();
        DirectoryId rootId = uploadDirectory(path, Objects.requireNonNull(rootContent));
        uploader.awaitSuccess();
        return rootId;
    }

    private void uploadFiles(SourceDirectory directory, Path path) throws IOException {
        SavedFile[] results = new SavedFile[directory.files().size()];
        savedFiles.put(directory, results);
        for (int index = 0; index < results.length; index++) {
            SourceFile file = directory.files().get(index);
            int resultIndex = index;
            uploader.addFile(path.resolve(file.name()), file.size(), saved -> {
                results[resultIndex] = saved;
                progress.addFile(saved.size(), saved.wasAlreadySaved());
            });
        }
        for (SourceDirectory subdirectory : directory.subdirectories()) {
            uploadFiles(subdirectory, path.resolve(subdirectory.name()));
        }
    }

    /** Also starts the uploads of the complete directories below {@code directory}. Returns null if a file below it has failed. */
    private byte @Nullable [] encodeDirectory(SourceDirectory directory, Path path) throws IOException {
        List<TreeEntry> entries = new ArrayList<>(directory.links());
        SavedFile[] results = Objects.requireNonNull(savedFiles.remove(directory));
        boolean isComplete = true;
        for (int index = 0; index < results.length; index++) {
            SourceFile file = directory.files().get(index);
            SavedFile saved = results[index];
            isComplete &= saved != null;
            if (saved != null) {
                entries.add(new TreeEntry.File(file.name(), saved.digest(), saved.size(), file.isExecutable()));
            }
        }
        for (SourceDirectory subdirectory : directory.subdirectories()) {
            Path subdirectoryPath = path.resolve(subdirectory.name());
            byte[] content = encodeDirectory(subdirectory, subdirectoryPath);
            isComplete &= content != null;
            if (content != null) {
                entries.add(new TreeEntry.Directory(subdirectory.name(), uploadDirectory(subdirectoryPath, content)));
            }
        }
        return isComplete ? DirectoryCodec.encodeDirectory(entries) : null;
    }

    private DirectoryId uploadDirectory(Path path, byte[] content) throws IOException {
        uploader.addContent(path, content);
        return new DirectoryId(Digest.compute(content), content.length);
    }
}
