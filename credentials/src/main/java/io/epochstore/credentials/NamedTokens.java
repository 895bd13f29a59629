package io.epochstore.credentials;

import io.epochstore.common.PrivateFiles;
import io.epochstore.net.security.NamedToken;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/** Creates and revokes the named write tokens of a {@link CredentialsDirectory}. */
public final class NamedTokens {
    private final CredentialsDirectory directory;

    public NamedTokens(CredentialsDirectory directory) {
        this.directory = directory;
        directory.sharedFiles.checkTokens();
    }

    public List<NamedToken> listTokens() {
        return directory.sharedFiles.listNamedTokens();
    }

    /** Returns the file of the new token, or throws {@link IllegalArgumentException} if its name is in use. */
    public Path createToken(NamedToken definition) {
        try (var _ = directory.lockDirectory()) {
            if (hasToken(definition.name())) {
                throw new IllegalArgumentException("the token '%s' exists already; revoke it, or choose another name"
                        .formatted(definition.name()));
            }
            String token = CredentialsDirectory.generateSecret();
            Path file = getTokenFile(definition.name());
            // The hash is written last, so that an interrupted command can be repeated.
            PrivateFiles.replaceFile(file, token + "\n");
            directory.sharedFiles.addNamedToken(definition, token);
            directory.updateMachineDirectories();
            return file;
        }
    }

    /** Throws {@link IllegalArgumentException} before any change if a name is unknown. An interrupted call can be repeated. */
    public void revokeTokens(List<String> names) {
        try (var _ = directory.lockDirectory()) {
            for (String name : names) {
                if (!hasToken(name) && !Files.exists(getTokenFile(new NamedToken(name, List.of()).name()))) {
                    throw new IllegalArgumentException(
                            "the token '%s' is unknown or revoked; see `epochstore credentials token list`"
                                    .formatted(name));
                }
            }
            directory.sharedFiles.removeNamedTokens(names);
            directory.updateMachineDirectories();
            names.forEach(name -> PrivateFiles.deleteTree(getTokenFile(name)));
        }
    }

    private boolean hasToken(String name) {
        return listTokens().stream().anyMatch(token -> token.name().equals(name));
    }

    private Path getTokenFile(String name) {
        return directory.getPath().resolve("tokens").resolve(name + ".token");
    }
}
