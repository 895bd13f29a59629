package io.epochstore.credentials;

import io.epochstore.common.ToolException;
import java.security.cert.CertificateParsingException;
import java.security.cert.X509Certificate;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import org.bouncycastle.asn1.x509.GeneralName;
import org.bouncycastle.util.IPAddress;

/** The hosts of a certificate: IP addresses and DNS names, possibly {@code *.DOMAIN}. */
public final class HostNames {
    private static final Pattern DNS_NAME = Pattern.compile("(\\*\\.)?[A-Za-z0-9]([A-Za-z0-9.-]*[A-Za-z0-9])?");
    private static final Set<Object> NAME_TYPES = Set.of(GeneralName.dNSName, GeneralName.iPAddress);

    private HostNames() {}

    /** Returns {@code LABEL} and {@code LABEL-*} for the first label of the DNS name {@code host}; nothing for an address. */
    public static List<String> deriveNodePatterns(String host) {
        String label = host.split("\\.", 2)[0];
        return IPAddress.isValid(host) ? List.of() : List.of(label, label + "-*");
    }

    /** Throws {@link IllegalArgumentException} if {@code host} is malformed. */
    static GeneralName parseHost(String host) {
        if (IPAddress.isValid(host)) {
            return new GeneralName(GeneralName.iPAddress, host);
        }
        if (!DNS_NAME.matcher(host).matches()) {
            throw new IllegalArgumentException(
                    "invalid host '%s', expected a DNS name or an IP address".formatted(host));
        }
        return new GeneralName(GeneralName.dNSName, host);
    }

    static List<String> listHosts(X509Certificate certificate) {
        try {
            return certificate.getSubjectAlternativeNames().stream()
                    .filter(name -> NAME_TYPES.contains(name.getFirst()))
                    .map(name -> (String) name.get(1))
                    .toList();
        } catch (CertificateParsingException e) {
            throw new ToolException("cannot read the hosts of " + certificate.getSubjectX500Principal(), e);
        }
    }

    /** Whether {@code pattern} is a wildcard under which an HTTPS client accepts {@code host}. */
    static boolean isWildcardFor(String pattern, String host) {
        return pattern.equalsIgnoreCase(host.replaceFirst("^[^.]+", "*"));
    }
}
