package io.epochstore.credentials;

import io.epochstore.common.PrivateFiles;
import io.epochstore.common.ToolException;
import io.epochstore.core.process.MachineIdentity;
import io.epochstore.net.security.CredentialFile;
import io.epochstore.net.security.Credentials;
import java.io.IOException;
import java.io.StringWriter;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.PrivateKey;
import java.security.PublicKey;
import java.security.SecureRandom;
import java.security.cert.X509Certificate;
import java.security.spec.ECGenParameterSpec;
import java.time.Duration;
import java.time.Instant;
import java.util.Collections;
import java.util.Date;
import java.util.List;
import java.util.UUID;
import java.util.stream.Stream;
import org.bouncycastle.asn1.x500.X500Name;
import org.bouncycastle.asn1.x509.BasicConstraints;
import org.bouncycastle.asn1.x509.ExtendedKeyUsage;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.asn1.x509.GeneralName;
import org.bouncycastle.asn1.x509.GeneralNames;
import org.bouncycastle.asn1.x509.KeyPurposeId;
import org.bouncycastle.asn1.x509.KeyUsage;
import org.bouncycastle.cert.X509v3CertificateBuilder;
import org.bouncycastle.cert.jcajce.JcaX509ExtensionUtils;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.openssl.jcajce.JcaPEMWriter;
import org.bouncycastle.openssl.jcajce.JcaPKCS8Generator;
import org.bouncycastle.operator.OperatorCreationException;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;

/**
 * A cluster's own CA, with P-256 keys in PEM files. {@code ca.pem} lists the trusted CAs, oldest first, and {@code
 * ca-key.pem} is the key of the one that signs. The key of a successor that does not sign yet is {@code ca-next-key.pem}.
 */
final class CertificateAuthority {
    static final Duration VALIDITY = Duration.ofDays(3650);

    /** Certificates start in the past, so that a machine whose clock is behind accepts them. */
    private static final Duration CLOCK_SKEW = Duration.ofDays(1);

    private static final String KEY_ALGORITHM = "EC";

    private final Path certificateFile;
    private final Path keyFile;
    private final Path nextKeyFile;

    CertificateAuthority(Path directory) {
        certificateFile = directory.resolve(Credentials.CA_FILE);
        keyFile = directory.resolve("ca-key.pem");
        nextKeyFile = directory.resolve("ca-next-key.pem");
    }

    boolean exists() {
        return Files.exists(certificateFile) || Files.exists(keyFile);
    }

    void createFirstAuthority() {
        addAuthority("", keyFile);
    }

    /** Adds a CA that is trusted, but signs only after {@link #activateSuccessor}. */
    void addSuccessor() {
        addAuthority(PrivateFiles.readText(certificateFile).strip() + "\n", nextKeyFile);
    }

    boolean hasInactiveSuccessor() {
        return !getSigningCertificate().equals(listCertificates().getLast());
    }

    void activateSuccessor() {
        try {
            Files.move(nextKeyFile, keyFile, StandardCopyOption.ATOMIC_MOVE);
        } catch (IOException e) {
            throw new ToolException("cannot replace " + keyFile, e);
        }
    }

    /** Keeps only the CA that signs. */
    void removePredecessors() {
        PrivateFiles.replaceFile(certificateFile, formatPem(getSigningCertificate()));
    }

    List<X509Certificate> listCertificates() {
        return readFile(certificateFile).parseCertificates();
    }

    X509Certificate getSigningCertificate() {
        PrivateKey key = readFile(keyFile).parsePrivateKey(KEY_ALGORITHM);
        return listCertificates().stream()
                .filter(certificate -> CredentialFile.isKeyOf(certificate, key))
                .findFirst()
                .orElseThrow(
                        () -> new ToolException("%s is the key of no CA in %s".formatted(keyFile, certificateFile)));
    }

    /** Writes a new key and its certificate, which expires no later than the CA, into {@code outputDirectory}. */
    void issueCertificate(MachineIdentity identity, List<String> hosts, Duration validity, Path outputDirectory) {
        if (!validity.isPositive()) {
            throw new IllegalArgumentException("the validity must be positive");
        }
        GeneralName[] alternativeNames = Stream.concat(
                        hosts.stream().map(HostNames::parseHost),
                        identity.formatUris().stream()
                                .map(uri -> new GeneralName(GeneralName.uniformResourceIdentifier, uri)))
                .toArray(GeneralName[]::new);
        X509Certificate authority = getSigningCertificate();
        Instant expiryTime = Collections.min(
                List.of(Instant.now().plus(validity), authority.getNotAfter().toInstant()));
        try {
            KeyPair keyPair = generateKeyPair();
            KeyPurposeId[] purposes = {KeyPurposeId.id_kp_serverAuth, KeyPurposeId.id_kp_clientAuth};
            X500Name issuer =
                    X500Name.getInstance(authority.getSubjectX500Principal().getEncoded());
            X500Name subject =
                    new X500Name(identity.isMember() ? "CN=Epochstore ledger member" : "CN=Epochstore storage machine");
            X509v3CertificateBuilder builder = createBuilder(issuer, subject, keyPair.getPublic(), expiryTime)
                    .addExtension(Extension.basicConstraints, true, new BasicConstraints(false))
                    .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.digitalSignature))
                    .addExtension(Extension.extendedKeyUsage, false, new ExtendedKeyUsage(purposes))
                    .addExtension(
                            Extension.authorityKeyIdentifier,
                            false,
                            new JcaX509ExtensionUtils().createAuthorityKeyIdentifier(authority))
                    .addExtension(Extension.subjectAlternativeName, false, new GeneralNames(alternativeNames));
            String certificate = signCertificate(builder, readFile(keyFile).parsePrivateKey(KEY_ALGORITHM));
            writeKey(outputDirectory.resolve(Credentials.PRIVATE_KEY_FILE), keyPair);
            PrivateFiles.replaceFile(outputDirectory.resolve(Credentials.CERTIFICATE_FILE), certificate);
        } catch (IOException | GeneralSecurityException | OperatorCreationException e) {
            throw new ToolException("cannot issue a certificate in " + outputDirectory, e);
        }
    }

    static CredentialFile readFile(Path file) {
        return new CredentialFile(file, PrivateFiles.readText(file));
    }

    /** The key is written first, so that no CA is ever trusted whose key is lost. */
    private void addAuthority(String precedingCertificates, Path newKeyFile) {
        try {
            KeyPair keyPair = generateKeyPair();
            X500Name name = new X500Name(MachineIdentity.AUTHORITY_NAME_PREFIX + UUID.randomUUID());
            X509v3CertificateBuilder builder = createBuilder(
                            name, name, keyPair.getPublic(), Instant.now().plus(VALIDITY))
                    .addExtension(Extension.basicConstraints, true, new BasicConstraints(0))
                    .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.keyCertSign));
            writeKey(newKeyFile, keyPair);
            PrivateFiles.replaceFile(
                    certificateFile, precedingCertificates + signCertificate(builder, keyPair.getPrivate()));
        } catch (IOException | GeneralSecurityException | OperatorCreationException e) {
            throw new ToolException("cannot create a CA in " + certificateFile, e);
        }
    }

    private static KeyPair generateKeyPair() throws GeneralSecurityException {
        KeyPairGenerator generator = KeyPairGenerator.getInstance(KEY_ALGORITHM);
        generator.initialize(new ECGenParameterSpec("secp256r1"));
        return generator.generateKeyPair();
    }

    private static X509v3CertificateBuilder createBuilder(
            X500Name issuer, X500Name subject, PublicKey publicKey, Instant expiryTime)
            throws IOException, GeneralSecurityException {
        BigInteger serialNumber = new BigInteger(127, new SecureRandom());
        return new JcaX509v3CertificateBuilder(
                        issuer,
                        serialNumber,
                        Date.from(Instant.now().minus(CLOCK_SKEW)),
                        Date.from(expiryTime),
                        subject,
                        publicKey)
                .addExtension(
                        Extension.subjectKeyIdentifier,
                        false,
                        new JcaX509ExtensionUtils().createSubjectKeyIdentifier(publicKey));
    }

    private static String signCertificate(X509v3CertificateBuilder builder, PrivateKey key)
            throws OperatorCreationException {
        return formatPem(builder.build(new JcaContentSignerBuilder(CredentialFile.SIGNATURE_ALGORITHM).build(key)));
    }

    private static void writeKey(Path file, KeyPair keyPair) throws IOException {
        PrivateFiles.replaceFile(file, formatPem(new JcaPKCS8Generator(keyPair.getPrivate(), null)));
    }

    private static String formatPem(Object object) {
        StringWriter text = new StringWriter();
        try (var writer = new JcaPEMWriter(text)) {
            writer.writeObject(object);
        } catch (IOException e) {
            throw new ToolException(
                    "cannot encode a %s as PEM".formatted(object.getClass().getSimpleName()), e);
        }
        return text.toString();
    }
}
