/** The {@code put} and {@code get} commands, which transfer files through the Java client. */
package io.epochstore.cli.data;
