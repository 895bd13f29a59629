/** Process-level utilities: calls into the C library, output paths, and closing resources in reverse order. */
package io.epochstore.core.process;
