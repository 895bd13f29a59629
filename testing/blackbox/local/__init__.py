"""Runs on one machine, where the check starts the cluster and injects the faults itself."""
