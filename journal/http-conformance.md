# The HTTP server against RFC 9110 and 9112

46 raw requests were sent to a running node, and the unmodified `git-lfs`, the JDK's client and Chromium were run through nginx 1.22
under a path prefix. Netty's decoder already refused every ambiguous framing: both length headers, repeated or signed lengths, bare line
feeds, space before a colon, and chunks that overflow or overrun their size.

## Fixed

| Request | Before | Now |
|---|---|---|
| `HTTP/2.0`, including the preface of HTTP/2 | Served as HTTP/1.1 | 505, and the connection closes |
| A `Host` with a space or a slash | Accepted, although Git LFS URLs are built from it | 400 |
| A target that is no path, or has a user name | 404 | 400 |
| `Range: bytes=-5` of the empty blob | 416, although the range is satisfiable | 200 |
| `/healthz`, `/metrics`, the admin API | No `Cache-Control`, so a proxy may choose a lifetime | `no-store` unless the handler sets another |
| A plain proxy in front of a TLS port | Git LFS URLs had the proxy's host with `https` | They follow `X-Forwarded-Proto` |
| The dashboard under a prefix | Its files and API paths were absolute | Relative. The token is stored for each prefix, so it never goes to another cluster on that origin |

The tests take nginx's configuration from `docs/http-api.md`, so the documented one is the tested one.

## Deviations that remain

| The RFC asks for | The server | Why |
|---|---|---|
| 400 without `Host` | Serves the request | It has no virtual hosts, release 0.1.0 served such requests, and minimal health checkers send them. A Git LFS batch, which needs the host, gets 400 |
| 501 for an unknown method or transfer coding | 405 and 400 | A 5xx counts toward the alert on server errors, and clients retry it |
| 415 for an unknown content coding | 400 | One status for every body that is not the blob itself |
| Percent-encoded letters in a path to be equivalent | Only in parameters | No client encodes them, and each request would pay for it |
| Conditional headers on `POST` | Ignored | `/cas` has no representation |
