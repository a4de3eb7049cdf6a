"""Lets `python3 bench/overload` run this folder as a package, beside the other benchmarks."""

import sys
from pathlib import Path

sys.path[0] = str(Path(__file__).resolve().parents[1])

from overload.command import main  # noqa: E402

sys.exit(main())
