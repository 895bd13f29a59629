/** TLS contexts, tokens and roles, which authenticate and authorize connections. */
package io.epochstore.net.security;
