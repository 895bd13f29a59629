/** Process-level utilities: calls into the C library, and closing resources in reverse order. */
package io.epochstore.core.process;
