/** Connects the parts of a storage node and routes requests to them, with no thread, socket or clock of its own. */
package io.epochstore.node;
