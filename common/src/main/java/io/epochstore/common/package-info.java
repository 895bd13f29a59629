/**
 * Utilities that the operator's tools share: JSON conventions, polling, private files, and HTTPS with a cluster's CA.
 * Most of them block, so an event loop must not call them.
 */
package io.epochstore.common;
