# `GatewayOverloadTest.savesEveryUploadOfBurst` failed on a busy machine

Seen in a CI run of an independent model-run test of the store, and twice in two runs on 3 CPUs.

**Cause.** The failure is the client's `HttpConnectTimeoutException`. The test used the HTTP client of the tools, whose 2 s for connecting include the TLS
handshake. It starts 200 at once, which share the CPUs with the first uploads. `HandshakeThrottle` is not the cause: the test also
failed alone, with fewer handshakes than the throttle's burst.

**Failed attempt.** A client without a connect timeout passed, but an independent model-run review found that less strict.

**Fix.** As that review proposed, the test keeps the 2 s, opens its connections 8 at a time, and starts all 200 bodies together once they are open.
