/**
 * The Remote Execution API's cache services: its calls, translated to the blob service and the action cache. Each call stays on
 * its connection's loop, except for the content of an upload that was resumed on another connection.
 */
package io.epochstore.node.grpc;
