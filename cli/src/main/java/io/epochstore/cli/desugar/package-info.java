/** The build step that replaces the classes that the JVM would generate at run time with classes in the jars. */
package io.epochstore.cli.desugar;
