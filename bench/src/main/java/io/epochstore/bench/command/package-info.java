/** The {@code epochstore bench} command: its subcommands, their options, and the supervision of a run. */
package io.epochstore.bench.command;
