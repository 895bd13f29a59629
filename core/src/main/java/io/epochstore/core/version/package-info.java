/** The release of a process, and the range of wire and disk format versions that it supports. */
package io.epochstore.core.version;
