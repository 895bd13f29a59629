// The admin API of the member that served the page. The token is kept for the life of the tab, and never in a cookie.

const REQUEST_TIMEOUT_MILLIS = 20_000;

/** A failed request. `status` is 0 if there was no response. */
export class ApiError extends Error {
  constructor(status, body) {
    super(body.message);
    this.status = status;
    this.body = body;
  }

  /** Whether the request may still take effect. */
  get isOutcomeUnknown() {
    return this.status === 0 || this.status === 504;
  }
}

export function hasSession() {
  return sessionStorage.getItem('token') !== null;
}

export function startSession(token, operator) {
  sessionStorage.setItem('token', token);
  sessionStorage.setItem('operator', operator);
}

export function endSession() {
  sessionStorage.clear();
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

export function cancelOperation(id) {
  return sendRequest('POST', `/v1/operations/${id}/cancel`);
}

/** `crypto.randomUUID` is not available on a page that is served without TLS. */
export function createIdempotencyKey() {
  return `dashboard-${crypto.getRandomValues(new BigUint64Array(2)).join('-')}`;
}

async function sendRequest(method, path, requestBody, headers = {}) {
  let response;
  let responseBody;
  try {
    response = await fetch(path, {
      method,
      body: requestBody && JSON.stringify(requestBody),
      cache: 'no-store',
      signal: AbortSignal.timeout(REQUEST_TIMEOUT_MILLIS),
      headers: {
        Authorization: `Bearer ${sessionStorage.getItem('token')}`,
        'Epochstore-Operator': sessionStorage.getItem('operator'),
        ...headers,
      },
    });
    responseBody = await response.json();
  } catch (error) {
    throw new ApiError(0, { message: `${location.host} does not answer (${error.message})` });
  }
  if (!response.ok) throw new ApiError(response.status, responseBody);
  return responseBody;
}
