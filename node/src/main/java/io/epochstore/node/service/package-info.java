/**
 * The blob operations behind a node's public protocols: downloads, uploads and existence checks, with flow control and in
 * bounded memory. It knows no transport, and reaches blobs as a client of the cluster.
 */
package io.epochstore.node.service;
