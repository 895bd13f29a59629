package io.epochstore.common;

import io.epochstore.core.process.MachineIdentity;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import javax.net.ssl.X509TrustManager;

/**
 * Of the certificates that a cluster's CA has signed, accepts only those of ledger members. Another trusted CA, such as a
 * reverse proxy's, is not restricted. The JDK adds the check of the host name.
 */
record MemberTrustManager(X509TrustManager delegate) implements X509TrustManager {
    @Override
    public void checkServerTrusted(X509Certificate[] chain, String authType) throws CertificateException {
        delegate.checkServerTrusted(chain, authType);
        MachineIdentity identity = MachineIdentity.findIdentity(chain[0]);
        boolean isFromClusterCa =
                chain[0].getIssuerX500Principal().getName().startsWith(MachineIdentity.AUTHORITY_NAME_PREFIX);
        if (isFromClusterCa && (identity == null || !identity.isMember())) {
            throw new CertificateException("the server's certificate is not a ledger member's");
        }
    }

    @Override
    public void checkClientTrusted(X509Certificate[] chain, String authType) throws CertificateException {
        delegate.checkClientTrusted(chain, authType);
    }

    @Override
    public X509Certificate[] getAcceptedIssuers() {
        return delegate.getAcceptedIssuers();
    }
}
