/**
 * Creates a cluster's certificate authority, server certificates and tokens, and defines the directory that holds them.
 */
package io.epochstore.credentials;
