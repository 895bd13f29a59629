/** The interface to a data directory and its files, which a real file system and the simulator implement. */
package io.epochstore.core.disk;
