"""Runs the system's commands."""

import subprocess


def run_command(*arguments, check=True, **options):
    """Returns the command's standard output."""
    command = [str(argument) for argument in arguments]
    return subprocess.run(command, check=check, stdout=subprocess.PIPE, text=True, **options).stdout
