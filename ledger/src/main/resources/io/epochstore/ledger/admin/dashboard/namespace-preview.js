// The dry run of a namespace's change, with the state to which it applies.

import { ApiError, getDocument, previewOperation } from './api.js';
import { formatBytes } from './format.js';
import { describeBlobs, describeDelay, findPendingRetention } from './namespaces.js';

/** A repair makes several epochs a second. */
const MAX_ATTEMPT_COUNT = 100;

/** A namespace in use grows while the user reads, so a confirmation covers this factor of its counts. */
const MAX_GROWTH_FACTOR = 1.1;

/** Repeats `attempt` while it fails because the epoch has changed. */
export async function retryOnNewEpoch(attempt) {
  for (let attemptCount = 1; ; attemptCount++) {
    try {
      return await attempt();
    } catch (error) {
      if (error.body?.code !== 'EPOCH_MISMATCH' || attemptCount === MAX_ATTEMPT_COUNT) throw error;
    }
  }
}

/**
 * Returns `{request, epoch, namespace, operation}`. Rejects unless the name still has `namespaceId`, if that is defined.
 * The dry run takes seconds, in which a drain makes many epochs. So it is only enclosed by two equal definitions.
 */
export async function fetchPreview(request, namespaceId) {
  let earlier = await fetchNamespace(request.namespace, namespaceId);
  for (;;) {
    const operation = await previewOperation(request);
    const later = await fetchNamespace(request.namespace, namespaceId);
    if (formatDefinition(later.namespace) === formatDefinition(earlier.namespace)) return { request, ...later, operation };
    earlier = later;
  }
}

/** A submission that requires the returned epoch encloses the returned namespace. */
async function fetchNamespace(namespaceName, namespaceId) {
  const { epoch } = await getDocument('/v1/cluster');
  const { stale, namespaces } = await getDocument('/v1/namespaces');
  if (stale || epoch === null) throw new ApiError(503, { message: 'the ledger has no majority' });
  const namespace = namespaces.find(({ name }) => name === namespaceName);
  if (namespaceId !== undefined && namespace?.id !== namespaceId) {
    throw new ApiError(409, { message: `this namespace has been deleted${namespace ? ', and another one now has its name' : ''}` });
  }
  return { epoch, namespace };
}

/** Whether the confirmation of `shown` also holds for the later `preview`. */
export function isCoveredBy(preview, shown) {
  const isCountCovered = (field) => {
    const [count, shownCount] = [preview, shown].map(({ operation }) => operation.effect?.[field] ?? Infinity);
    return count <= shownCount * MAX_GROWTH_FACTOR;
  };
  return formatDefinition(preview.namespace) === formatDefinition(shown.namespace)
    && isBelowUsage(preview) === isBelowUsage(shown) && isCountCovered('blob_count') && isCountCovered('byte_count');
}

/** Returns what the change does, and whether that needs a warning. */
export function describePreview(preview) {
  const { request, namespace, operation } = preview;
  const isUpdate = request.type === 'update_namespace';
  const pendingRetention = isUpdate && request.retention && findPendingRetention(namespace);
  const warnings = [
    operation.state !== 'done' && describeEnding(operation),
    pendingRetention && pendingRetention.id !== operation.id && `It cancels the pending retention of ${pendingRetention.effect.retention}.`,
    isBelowUsage(preview) && `The namespace already has ${formatBytes(namespace.byte_count)}, so its new blobs will be refused.`,
  ].filter(Boolean);
  const formatOldQuota = () => (namespace.quota_bytes === null ? 'none' : formatBytes(namespace.quota_bytes));
  const sentences = [
    'Dry run: accepted.',
    operation.state === 'done' && 'It ends no stored blob.',
    isUpdate && request.quota && `It replaces the quota of ${formatOldQuota()} with ${request.quota}.`,
    isUpdate && request.retention && `It replaces the retention of ${namespace.retention ?? 'none'} with ${request.retention}.`,
    ...warnings,
  ];
  return { text: sentences.filter(Boolean).join(' '), hasWarning: warnings.length > 0 };
}

function describeEnding(operation) {
  const { type, effect } = operation;
  return type === 'delete_namespace'
    ? `It ends ${describeBlobs(effect)} ${describeDelay(operation)}. Until then, it can be cancelled.`
    : `The retention becomes ${effect.retention} ${describeDelay(operation)}, for ${describeBlobs(effect)}. Until then, it can be cancelled. `
      + 'Each blob then ends unless it is written or renewed that often. Git LFS renews no object, so all of its objects end.';
}

/** Returns what operators decide about a namespace. Ticks and reports change none of it. */
function formatDefinition(namespace) {
  return namespace
    && JSON.stringify([namespace.id, namespace.closed, namespace.retention, namespace.quota_bytes, namespace.operations.map(({ id }) => id)]);
}

/** The ledger has accepted the quota's syntax. */
function isBelowUsage({ request, namespace }) {
  const [, number, prefix, binaryInfix] = /^([\d.]+)\s*([kmgt]?)(i?)b?$/.exec(request.quota?.toLowerCase() ?? '') ?? [];
  return number !== undefined && namespace?.byte_count >= number * (binaryInfix ? 1024 : 1000) ** ['', 'k', 'm', 'g', 't'].indexOf(prefix);
}
