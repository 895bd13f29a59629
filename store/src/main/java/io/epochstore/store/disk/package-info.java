/** The disk interface on a real file system, with Linux system calls where they are available. */
package io.epochstore.store.disk;
