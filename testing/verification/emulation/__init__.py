"""Emulated machines with faults, for run_schedule.py; README.md describes them."""
