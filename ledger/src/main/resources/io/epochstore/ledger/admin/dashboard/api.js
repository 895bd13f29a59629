// The admin API of the member that served the page. The token is kept for the life of the tab, and never in a cookie.

const REQUEST_TIMEOUT_MILLIS = 20_000;

/** A proxy may serve several clusters from one origin, and each has its own tokens. */
const SESSION_KEY = `session ${location.pathname}`;

/** A failed request. `status` is 0 if there was no response. */
export class ApiError extends Error {
  constructor(status, body, isFinal = false) {
    super(body.message);
    this.status = status;
    this.body = body;
    /** Whether this is also the result of every earlier attempt. A refused operation is stored with its key. */
    this.isFinal = isFinal || Number.isInteger(body.id);
  }

  /** Whether the request may still take effect. */
  get isOutcomeUnknown() {
    return this.status === 0 || (this.status >= 500 && this.status !== 503);
  }
}

export function hasSession() {
  return readSession() !== null;
}

export function isReadOnly() {
  return readSession()?.role !== 'admin';
}

/** Rejects with an `ApiError` unless the token can read the admin API. */
export async function startSession(token, operator) {
  const { role } = await sendRequest('GET', '/v1/token', null, { Authorization: `Bearer ${token}` });
  sessionStorage.setItem(SESSION_KEY, JSON.stringify({ token, operator, role }));
}

export function endSession() {
  sessionStorage.removeItem(SESSION_KEY);
}

export function getDocument(path) {
  return sendRequest('GET', path);
}

export function previewOperation(request) {
  return sendRequest('POST', '/v1/operations', { ...request, dry_run: true });
}

export function submitOperation(request, idempotencyKey) {
  return sendRequest('POST', '/v1/operations', request, { 'Idempotency-Key': idempotencyKey });
}

export function cancelOperation(id, idempotencyKey) {
  return sendRequest('POST', `/v1/operations/${id}/cancel`, null, { 'Idempotency-Key': idempotencyKey });
}

/** `crypto.randomUUID` is not available on a page that is served without TLS. */
export function createIdempotencyKey() {
  return `dashboard-${crypto.getRandomValues(new BigUint64Array(2)).join('-')}`;
}

function readSession() {
  return JSON.parse(sessionStorage.getItem(SESSION_KEY));
}

function createSessionHeaders() {
  const session = readSession();
  return session && {
    Authorization: `Bearer ${session.token}`,
    'Epochstore-Operator': `UTF-8''${encodeURIComponent(session.operator)}`,
  };
}

/** The URL is relative to the page, which a reverse proxy may serve under a path prefix. */
async function sendRequest(method, path, requestBody, headers = {}) {
  let response;
  let responseBody;
  try {
    response = await fetch(`.${path}`, {
      method,
      body: requestBody && JSON.stringify(requestBody),
      cache: 'no-store',
      signal: AbortSignal.timeout(REQUEST_TIMEOUT_MILLIS),
      headers: { ...createSessionHeaders(), ...headers },
    });
    responseBody = await response.json();
  } catch (error) {
    // An error that is not JSON comes from a proxy.
    const cause = response?.ok === false ? `HTTP status ${response.status}` : error.message;
    throw new ApiError(0, { message: `${location.host} does not answer (${cause})` });
  }
  if (!response.ok) throw new ApiError(response.status, responseBody, response.headers.has('Epochstore-Final-Result'));
  return responseBody;
}
