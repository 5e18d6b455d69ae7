"""Checks a record against the promises. Each check yields the text of its violations."""
