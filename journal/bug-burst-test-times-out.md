# `GatewayOverloadTest.savesEveryUploadOfBurst` failed on a busy machine

Seen in a CI run of an independent model-run test of the store, and twice in two runs on 3 CPUs.

**Cause.** The failure is the client's `HttpConnectTimeoutException`. The test used the HTTP client of the tools, whose 2 s for connecting include the TLS
handshake. It starts 200 at once, which share the CPUs with the first uploads. `HandshakeThrottle` is not the cause: the test also
failed alone, with fewer handshakes than the throttle's burst.

**Failed attempts.** A client without a connect timeout passed, and so did opening the connections 8 at a time. Independent model-run reviews found both less
strict: the second no longer tests a burst of handshakes, which once exposed too strict a throttle. Both are undone.

**State.** The test is unchanged. It needs CPUs for 200 handshakes in 2 s, and so an otherwise idle machine.
