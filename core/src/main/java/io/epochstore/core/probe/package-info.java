/** The datagrams of the majority check (P9), their authentication, and their share of a UDP socket. */
package io.epochstore.core.probe;
