package io.epochstore.core.message;

import java.time.Duration;

/**
 * What a process reports about the credentials that it has loaded.
 *
 * @param expiryMillis the Unix time at which its certificate or that certificate's CA expires
 * @param fingerprint equal in processes that have the same CAs, issuer, tokens, gossip keys and revocations
 * @param hasReloadError whether a changed file is not valid, so that the process still uses its previous content
 */
public record CredentialStatus(long expiryMillis, long fingerprint, boolean hasReloadError) {
    /** Leaves time to give a new CA to every client. deploy/prometheus/alerts.yml has the same periods. */
    public static final Duration WARNING_PERIOD = Duration.ofDays(60);

    public static final Duration CRITICAL_PERIOD = Duration.ofDays(14);

    public boolean expiresWithin(Duration period, long nowMillis) {
        return expiryMillis - nowMillis < period.toMillis();
    }
}
