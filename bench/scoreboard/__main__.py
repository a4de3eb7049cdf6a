"""Lets `python3 bench/scoreboard` run this folder as a package, on the support of tests/cases."""

import sys
from pathlib import Path

SOURCE = Path(__file__).resolve().parents[2]
sys.dont_write_bytecode = True
sys.path[:1] = [str(SOURCE / "bench"), str(SOURCE / "tests/cases/support")]

from scoreboard.command import main  # noqa: E402

sys.exit(main())
