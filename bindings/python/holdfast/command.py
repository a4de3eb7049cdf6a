"""Starts the `holdfast` command that a wheel carries inside the package."""

import os
import sys
from pathlib import Path


def main() -> None:
    program = Path(__file__).with_name("bin") / "holdfast"
    os.execv(program, [str(program), *sys.argv[1:]])
