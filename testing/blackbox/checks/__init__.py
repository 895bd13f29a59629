"""The checks. Each takes a Record and yields (event, violation) for every event to which its promise applies.

`violation` is None if the event keeps the promise, and otherwise a message.
"""
