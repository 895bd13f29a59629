"""Checks Epochstore's promises through its documented interfaces only; see docs/black-box-check.md."""
