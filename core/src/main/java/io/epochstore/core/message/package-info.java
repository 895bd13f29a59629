/** The requests and responses of the wire protocol, and the map history that creates and applies map updates. */
package io.epochstore.core.message;
