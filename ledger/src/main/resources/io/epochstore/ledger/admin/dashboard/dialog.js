// The dialog in which a change is previewed and confirmed.

import { createElement, getElement, renderInto } from './dom.js';
import { createBlockers } from './operations.js';

/**
 * What the dialog is showing, as `{submit, isOutcomeUnknown}`, or null. A response that belongs to an earlier one is
 * ignored. `submit` resolves to whether the request was accepted.
 */
let currentPrompt = null;
let isSubmitting = false;

export function addDialogListeners() {
  const dialog = getElement('action-dialog');
  getElement('action-close').addEventListener('click', () => dialog.close());
  getElement('action-form').addEventListener('submit', confirmPrompt);
  // The user must see the outcome of a submission. A page cannot prevent a repeated Escape from closing the dialog.
  dialog.addEventListener('cancel', (event) => isSubmitting && event.preventDefault());
  dialog.addEventListener('close', () => isSubmitting && dialog.showModal());
}

export function openPrompt({ title, paragraphs, confirmLabel, isIrreversible, hasReason, submit }) {
  getElement('action-form').reset();
  renderInto('action-title', title);
  renderInto('action-description', paragraphs);
  renderInto('action-confirm', confirmLabel);
  renderInto('action-result');
  getElement('action-confirm').disabled = false;
  getElement('action-confirm').classList.toggle('destructive', isIrreversible);
  getElement('reason').disabled = false;
  getElement('reason-label').hidden = !hasReason;
  getElement('action-dialog').showModal();
  currentPrompt = { submit, isOutcomeUnknown: false };
  return currentPrompt;
}

/** Returns the reason, and prevents further edits, since a retry must repeat the request exactly. */
export function takeReason() {
  getElement('reason').disabled = true;
  return getElement('reason').value;
}

/** A dry run changes nothing, so its outcome is never unknown. */
export function showPreviewError(prompt, error, canRetry) {
  if (error.isOutcomeUnknown) {
    const cause = error.status === 0 ? error.message : 'the ledger did not answer in time';
    showResult(prompt, canRetry, 'critical', `The dry run failed: ${cause}. Nothing has changed.`);
  } else {
    showError(prompt, error, false);
  }
}

export function showError(prompt, error, canRetry) {
  if (error.body.code === 'UNSAFE') {
    showResult(prompt, false, 'critical', 'Refused as unsafe. Nothing has changed.', error.body.blockers);
  } else if (canRetry) {
    showResult(prompt, true, 'warning', `The outcome is unknown: ${error.message}. Confirming again is safe.`);
  } else {
    showResult(prompt, false, 'critical', `Not accepted: ${error.message}.`);
  }
}

export function showResult(prompt, canConfirm, className, message, blockers = [], details = null) {
  if (prompt !== currentPrompt) return;
  getElement('action-confirm').disabled = !canConfirm;
  renderInto('action-result', createElement('p', { class: `result ${className}` }, message),
    details, createBlockers('dialog', blockers));
}

async function confirmPrompt(event) {
  event.preventDefault();
  showResult(currentPrompt, false, 'muted', 'Submitting…');
  setSubmitting(true);
  let isAccepted = false;
  try {
    isAccepted = await currentPrompt.submit();
  } catch (error) {
    // The failure of one attempt does not show that an earlier attempt has had no effect.
    currentPrompt.isOutcomeUnknown = error.isOutcomeUnknown || (currentPrompt.isOutcomeUnknown && !error.isFinal);
    showError(currentPrompt, error, currentPrompt.isOutcomeUnknown);
  }
  setSubmitting(false);
  // The `close` event of an Escape may not have been dispatched yet.
  if (isAccepted) getElement('action-dialog').close();
  else getElement('action-dialog').showModal();
}

function setSubmitting(value) {
  isSubmitting = value;
  getElement('action-close').disabled = value;
}
