/**
 * A storage node's HTTP interface: the data API, Git LFS, status and metrics. It reaches blobs as a client of the
 * cluster.
 */
package io.epochstore.node.gateway;
