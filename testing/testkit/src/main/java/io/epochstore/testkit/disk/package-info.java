/** An in-memory disk that simulates power loss, corruption, I/O errors and a full file system. */
package io.epochstore.testkit.disk;
