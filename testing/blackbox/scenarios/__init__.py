"""Directed scenarios. Each is a function of an Injector, and runs on a new cluster under load as its only operator."""
