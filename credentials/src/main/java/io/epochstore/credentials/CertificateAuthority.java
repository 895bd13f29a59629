package io.epochstore.credentials;

import io.epochstore.common.PrivateFiles;
import io.epochstore.common.ToolException;
import java.io.IOException;
import java.io.StringWriter;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.PrivateKey;
import java.security.PublicKey;
import java.security.SecureRandom;
import java.security.spec.ECGenParameterSpec;
import java.time.Duration;
import java.time.Instant;
import java.util.Date;
import java.util.List;
import java.util.UUID;
import java.util.regex.Pattern;
import org.bouncycastle.asn1.pkcs.PrivateKeyInfo;
import org.bouncycastle.asn1.x500.X500Name;
import org.bouncycastle.asn1.x509.BasicConstraints;
import org.bouncycastle.asn1.x509.ExtendedKeyUsage;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.asn1.x509.GeneralName;
import org.bouncycastle.asn1.x509.GeneralNames;
import org.bouncycastle.asn1.x509.KeyPurposeId;
import org.bouncycastle.asn1.x509.KeyUsage;
import org.bouncycastle.cert.X509CertificateHolder;
import org.bouncycastle.cert.X509v3CertificateBuilder;
import org.bouncycastle.cert.jcajce.JcaX509ExtensionUtils;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.openssl.PEMParser;
import org.bouncycastle.openssl.jcajce.JcaPEMKeyConverter;
import org.bouncycastle.openssl.jcajce.JcaPEMWriter;
import org.bouncycastle.openssl.jcajce.JcaPKCS8Generator;
import org.bouncycastle.operator.OperatorCreationException;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;
import org.bouncycastle.util.IPAddress;

/** A cluster's own CA, with P-256 keys in PEM files. */
final class CertificateAuthority {
    private static final Duration VALIDITY = Duration.ofDays(3650);

    /** Certificates start in the past, so that a machine whose clock is behind accepts them. */
    private static final Duration CLOCK_SKEW = Duration.ofDays(1);

    private static final Pattern HOST_NAME = Pattern.compile("(\\*\\.)?[A-Za-z0-9]([A-Za-z0-9.-]*[A-Za-z0-9])?");

    private CertificateAuthority() {}

    /** Throws {@link IllegalArgumentException} unless each host is an IP address or a DNS name, possibly {@code *.DOMAIN}. */
    static GeneralNames parseHosts(List<String> hosts) {
        return new GeneralNames(hosts.stream()
                .map(host -> {
                    if (IPAddress.isValid(host)) {
                        return new GeneralName(GeneralName.iPAddress, host);
                    }
                    if (!HOST_NAME.matcher(host).matches()) {
                        throw new IllegalArgumentException(
                                "invalid host '%s', expected a DNS name or an IP address".formatted(host));
                    }
                    return new GeneralName(GeneralName.dNSName, host);
                })
                .toArray(GeneralName[]::new));
    }

    static void createAuthority(Path certificateFile, Path keyFile) {
        try {
            KeyPair keyPair = generateKeyPair();
            X500Name name = new X500Name("CN=Epochstore CA " + UUID.randomUUID());
            X509v3CertificateBuilder builder = createBuilder(name, name, keyPair.getPublic())
                    .addExtension(Extension.basicConstraints, true, new BasicConstraints(0))
                    .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.keyCertSign));
            writePem(keyFile, new JcaPKCS8Generator(keyPair.getPrivate(), null));
            writePem(certificateFile, signCertificate(builder, keyPair.getPrivate()));
        } catch (IOException | GeneralSecurityException | OperatorCreationException e) {
            throw new ToolException("cannot create the CA " + certificateFile, e);
        }
    }

    /** Writes a new key, and a certificate for it that serves {@code hosts} and authenticates a peer. */
    static void issueCertificate(Path caFile, Path caKeyFile, GeneralNames hosts, Path certificateFile, Path keyFile) {
        try {
            X509CertificateHolder authority = readPem(caFile, X509CertificateHolder.class);
            PrivateKey authorityKey = new JcaPEMKeyConverter().getPrivateKey(readPem(caKeyFile, PrivateKeyInfo.class));
            KeyPair keyPair = generateKeyPair();
            KeyPurposeId[] purposes = {KeyPurposeId.id_kp_serverAuth, KeyPurposeId.id_kp_clientAuth};
            X509v3CertificateBuilder builder = createBuilder(
                            authority.getSubject(), new X500Name("CN=Epochstore server"), keyPair.getPublic())
                    .addExtension(Extension.basicConstraints, true, new BasicConstraints(false))
                    .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.digitalSignature))
                    .addExtension(Extension.extendedKeyUsage, false, new ExtendedKeyUsage(purposes))
                    .addExtension(
                            Extension.authorityKeyIdentifier,
                            false,
                            new JcaX509ExtensionUtils().createAuthorityKeyIdentifier(authority))
                    .addExtension(Extension.subjectAlternativeName, false, hosts);
            writePem(keyFile, new JcaPKCS8Generator(keyPair.getPrivate(), null));
            writePem(certificateFile, signCertificate(builder, authorityKey));
        } catch (IOException | GeneralSecurityException | OperatorCreationException e) {
            throw new ToolException("cannot issue the certificate " + certificateFile, e);
        }
    }

    private static KeyPair generateKeyPair() throws GeneralSecurityException {
        KeyPairGenerator generator = KeyPairGenerator.getInstance("EC");
        generator.initialize(new ECGenParameterSpec("secp256r1"));
        return generator.generateKeyPair();
    }

    private static X509v3CertificateBuilder createBuilder(X500Name issuer, X500Name subject, PublicKey publicKey)
            throws IOException, GeneralSecurityException {
        Instant now = Instant.now();
        BigInteger serialNumber = new BigInteger(127, new SecureRandom());
        return new JcaX509v3CertificateBuilder(
                        issuer,
                        serialNumber,
                        Date.from(now.minus(CLOCK_SKEW)),
                        Date.from(now.plus(VALIDITY)),
                        subject,
                        publicKey)
                .addExtension(
                        Extension.subjectKeyIdentifier,
                        false,
                        new JcaX509ExtensionUtils().createSubjectKeyIdentifier(publicKey));
    }

    private static X509CertificateHolder signCertificate(X509v3CertificateBuilder builder, PrivateKey key)
            throws OperatorCreationException {
        return builder.build(new JcaContentSignerBuilder("SHA256withECDSA").build(key));
    }

    private static <T> T readPem(Path file, Class<T> expectedType) throws IOException {
        try (var parser = new PEMParser(Files.newBufferedReader(file))) {
            Object object = parser.readObject();
            if (!expectedType.isInstance(object)) {
                throw new IOException("%s does not hold a %s in PEM".formatted(file, expectedType.getSimpleName()));
            }
            return expectedType.cast(object);
        }
    }

    private static void writePem(Path file, Object object) throws IOException {
        StringWriter text = new StringWriter();
        try (var writer = new JcaPEMWriter(text)) {
            writer.writeObject(object);
        }
        PrivateFiles.replaceFile(file, text.toString());
    }
}
