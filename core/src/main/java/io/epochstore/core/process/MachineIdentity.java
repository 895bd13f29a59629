package io.epochstore.core.process;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.net.URLDecoder;
import java.net.URLEncoder;
import java.security.cert.CertificateParsingException;
import java.security.cert.X509Certificate;
import java.util.Collection;
import java.util.List;
import java.util.UUID;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What a certificate permits its holder to be, which it states as URIs among its subject alternative names.
 *
 * @param machineId the same in all renewals, so that one revocation covers them
 * @param isMember true for a ledger member, false for storage nodes
 * @param namePatterns the permitted process names; a final {@code *} matches any suffix
 */
public record MachineIdentity(UUID machineId, boolean isMember, List<String> namePatterns) {
    /** The start of the subject of a cluster's own CA. */
    public static final String AUTHORITY_NAME_PREFIX = "CN=Epochstore CA ";

    private static final String MACHINE_PREFIX = "epochstore:machine:";
    private static final String MEMBER_PREFIX = "epochstore:ledger:";
    private static final String NODE_PREFIX = "epochstore:node:";

    /** The tag of {@code uniformResourceIdentifier} in RFC 5280. */
    private static final Integer URI_NAME_TYPE = 6;

    /** Returns the identity in {@code certificate}, or null unless it has exactly one. */
    public static @Nullable MachineIdentity findIdentity(X509Certificate certificate) {
        try {
            Collection<List<?>> alternativeNames = certificate.getSubjectAlternativeNames();
            if (alternativeNames == null) {
                return null;
            }
            List<String> machineIds = listValues(alternativeNames, MACHINE_PREFIX);
            List<String> memberNames = listValues(alternativeNames, MEMBER_PREFIX);
            List<String> nodeNames = listValues(alternativeNames, NODE_PREFIX);
            if (machineIds.size() != 1 || memberNames.isEmpty() == nodeNames.isEmpty()) {
                return null;
            }
            boolean isMember = nodeNames.isEmpty();
            return new MachineIdentity(
                    UUID.fromString(machineIds.getFirst()), isMember, isMember ? memberNames : nodeNames);
        } catch (CertificateParsingException | IllegalArgumentException e) {
            return null;
        }
    }

    public List<String> formatUris() {
        String prefix = isMember ? MEMBER_PREFIX : NODE_PREFIX;
        return Stream.concat(
                        Stream.of(MACHINE_PREFIX + machineId),
                        namePatterns.stream().map(pattern -> prefix + URLEncoder.encode(pattern, UTF_8)))
                .toList();
    }

    public boolean permitsName(String name) {
        for (String pattern : namePatterns) {
            if (pattern.endsWith("*")
                    ? name.regionMatches(0, pattern, 0, pattern.length() - 1)
                    : name.equals(pattern)) {
                return true;
            }
        }
        return false;
    }

    /** Whether some process name is permitted by both identities. */
    public boolean overlapsNames(MachineIdentity other) {
        return namePatterns.stream().anyMatch(other::permitsName)
                || other.namePatterns.stream().anyMatch(this::permitsName);
    }

    /** Returns a phrase such as "the storage nodes [store-17-*]". */
    public String describeProcesses() {
        return (isMember ? "the ledger member " : "the storage nodes ") + namePatterns;
    }

    private static List<String> listValues(Collection<List<?>> alternativeNames, String prefix) {
        return alternativeNames.stream()
                .filter(name -> name.getFirst().equals(URI_NAME_TYPE))
                .map(name -> (String) name.get(1))
                .filter(uri -> uri.startsWith(prefix))
                .map(uri -> URLDecoder.decode(uri.substring(prefix.length()), UTF_8))
                .toList();
    }
}
