/** What the commands share: connection options, argument parsers, output formats and exit codes. */
package io.epochstore.cli.common;
