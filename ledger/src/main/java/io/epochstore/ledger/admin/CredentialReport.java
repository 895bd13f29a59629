package io.epochstore.ledger.admin;

import io.epochstore.admin.api.HealthCheck;
import io.epochstore.admin.api.HealthCheck.Severity;
import io.epochstore.core.message.CredentialStatus;
import io.epochstore.ledger.raft.rpc.MemberStatus;
import java.io.IOException;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What the running processes report about their credentials.
 *
 * @param ownStatus that of the answering member; null without TLS
 */
record CredentialReport(
        String ownName,
        @Nullable CredentialStatus ownStatus,
        Map<String, CredentialStatus> statusesByName,
        long nowMillis) {
    /** Returns the report of the storage nodes, this member and {@code members}. */
    static CredentialReport collectReport(AdminContext context, List<MemberStatus> members) throws IOException {
        Map<String, CredentialStatus> nodeStatuses =
                context.askCoordinator((admin, callback) -> callback.accept(admin.collectCredentialStatuses()));
        Map<String, CredentialStatus> statuses = new TreeMap<>(nodeStatuses);
        MemberStatus own = context.member().getStatus();
        Stream.concat(members.stream(), Stream.of(own)).forEach(member -> {
            if (member.credentials() != null) {
                statuses.put(member.voter().name(), member.credentials());
            }
        });
        return new CredentialReport(own.voter().name(), own.credentials(), statuses, System.currentTimeMillis());
    }

    /** Returns the time until the first certificate expires; infinite without TLS. */
    double getRemainingSeconds() {
        OptionalLong expiryMillis = findFirstExpiryMillis();
        return expiryMillis.isEmpty() ? Double.POSITIVE_INFINITY : (expiryMillis.getAsLong() - nowMillis) / 1000.0;
    }

    List<HealthCheck> listHealthChecks() {
        if (ownStatus == null) {
            return List.of();
        }
        long expectedFingerprint = ownStatus.fingerprint();
        boolean isUrgent = statusesByName.values().stream()
                .anyMatch(status -> status.expiresWithin(CredentialStatus.CRITICAL_PERIOD, nowMillis));
        return Stream.of(
                        createCheck(
                                "CERTIFICATE_EXPIRING",
                                isUrgent ? Severity.CRITICAL : Severity.WARNING,
                                "have a certificate or CA that expires soon, the first at "
                                        + Instant.ofEpochMilli(
                                                findFirstExpiryMillis().orElseThrow()),
                                "See `epochstore credentials list`. Run `epochstore credentials renew`, or rotate the CA if that expires too.",
                                status -> status.expiresWithin(CredentialStatus.WARNING_PERIOD, nowMillis)),
                        createCheck(
                                "CREDENTIALS_INVALID",
                                Severity.WARNING,
                                "cannot load their changed credentials, and would not start again",
                                "Their logs name the file. Copy their directories again.",
                                CredentialStatus::hasReloadError),
                        createCheck(
                                "CREDENTIALS_DIFFER",
                                Severity.WARNING,
                                "have other CAs, tokens, gossip keys or revocations than " + ownName,
                                "Copy every machine's directory to it before the next step of a rotation.",
                                status -> status.fingerprint() != expectedFingerprint
                                        && status.expiryMillis() > nowMillis))
                .filter(check -> !check.nodes().isEmpty())
                .toList();
    }

    private OptionalLong findFirstExpiryMillis() {
        return statusesByName.values().stream()
                .mapToLong(CredentialStatus::expiryMillis)
                .min();
    }

    private HealthCheck createCheck(
            String code, Severity severity, String condition, String advice, Predicate<CredentialStatus> filter) {
        List<String> names = statusesByName.entrySet().stream()
                .filter(entry -> filter.test(entry.getValue()))
                .map(Map.Entry::getKey)
                .toList();
        return new HealthCheck(code, severity, "%d process(es) %s".formatted(names.size(), condition), advice, names);
    }
}
