package io.epochstore.net.security;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.PrivateKey;
import java.security.Signature;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.security.spec.PKCS8EncodedKeySpec;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The content of one file of a credentials directory. No error message quotes it, since it may hold a secret. */
public record CredentialFile(Path path, String text) {
    public static final String SIGNATURE_ALGORITHM = "SHA256withECDSA";

    private static final Pattern PRIVATE_KEY = Pattern.compile("-----BEGIN PRIVATE KEY-----([^-]+)-----END");

    /** Reads a UTF-8 file, without byte-order marks. */
    public static CredentialFile readFile(Path path) throws IOException {
        if (!Files.isReadable(path)) {
            throw new NoSuchFileException(path.toString(), null, "the credentials file is missing or not readable");
        }
        return new CredentialFile(path, new String(Files.readAllBytes(path), UTF_8).replace("\uFEFF", ""));
    }

    /** Returns the PEM certificates, of which there is at least one, or throws {@link IllegalArgumentException}. */
    public List<X509Certificate> parseCertificates() {
        try {
            List<X509Certificate> certificates =
                    CertificateFactory.getInstance("X.509")
                            .generateCertificates(new ByteArrayInputStream(text.getBytes(UTF_8)))
                            .stream()
                            .map(X509Certificate.class::cast)
                            .toList();
            if (certificates.isEmpty()) {
                throw new CertificateException("the file is empty");
            }
            return certificates;
        } catch (CertificateException e) {
            throw new IllegalArgumentException(
                    "%s does not hold certificates in PEM: %s".formatted(path, e.getMessage()), e);
        }
    }

    /** Returns the PEM key of {@code algorithm}, or throws {@link IllegalArgumentException}. */
    public PrivateKey parsePrivateKey(String algorithm) {
        Matcher block = PRIVATE_KEY.matcher(text);
        try {
            byte[] encodedKey = Base64.getMimeDecoder().decode(block.find() ? block.group(1) : "");
            return KeyFactory.getInstance(algorithm).generatePrivate(new PKCS8EncodedKeySpec(encodedKey));
        } catch (GeneralSecurityException | IllegalArgumentException e) {
            throw new IllegalArgumentException(
                    "%s does not hold an unencrypted %s key in PKCS #8 PEM".formatted(path, algorithm), e);
        }
    }

    /** Whether {@code key} is the elliptic-curve private key of {@code certificate}. */
    public static boolean isKeyOf(X509Certificate certificate, PrivateKey key) {
        try {
            Signature signature = Signature.getInstance(SIGNATURE_ALGORITHM);
            signature.initSign(key);
            byte[] signatureBytes = signature.sign();
            signature.initVerify(certificate.getPublicKey());
            return signature.verify(signatureBytes);
        } catch (GeneralSecurityException e) {
            return false;
        }
    }

    /** Matches each line that is neither blank nor a {@code #} comment, or throws {@link IllegalArgumentException}. */
    List<MatchResult> parseLines(Pattern syntax, String expectedContent) {
        List<MatchResult> entries = new ArrayList<>();
        List<String> lines = text.lines().map(String::strip).toList();
        for (int index = 0; index < lines.size(); index++) {
            String line = lines.get(index);
            if (line.isEmpty() || line.startsWith("#")) {
                continue;
            }
            Matcher entry = syntax.matcher(line);
            if (!entry.matches()) {
                throw new IllegalArgumentException(
                        "line %d of %s is not %s".formatted(index + 1, path, expectedContent));
            }
            entries.add(entry.toMatchResult());
        }
        return entries;
    }

    @Override
    public String toString() {
        return path.toString();
    }
}
