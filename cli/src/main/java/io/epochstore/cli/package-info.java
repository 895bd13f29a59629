/**
 * The entry point of the {@code epochstore} command. It dispatches to the subcommands, and maps exceptions to messages
 * and exit codes.
 */
package io.epochstore.cli;
