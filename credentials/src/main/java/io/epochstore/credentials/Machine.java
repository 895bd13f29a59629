package io.epochstore.credentials;

import io.epochstore.core.process.MachineIdentity;
import java.security.cert.X509Certificate;
import java.util.List;

/**
 * A storage machine or ledger member that has a certificate.
 *
 * @param hosts the DNS names and IP addresses under which HTTPS clients accept it
 */
public record Machine(String name, MachineIdentity identity, List<String> hosts, X509Certificate certificate) {}
