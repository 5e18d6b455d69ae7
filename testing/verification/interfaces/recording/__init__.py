"""Runs a cluster with clients, operators and faults, and records what they observe."""
