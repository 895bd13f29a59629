/** A program that stores and fetches a blob with the Java client. */
package io.epochstore.example;
