/**
 * The Remote Execution API's formats, which the gRPC services, the action cache and directory trees share. The subpackage
 * {@code proto} is generated from {@code src/main/protobuf}.
 */
package io.epochstore.reapi;
