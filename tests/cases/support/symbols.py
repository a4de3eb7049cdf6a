"""The names that a library calls, and that a program's own functions would replace."""

import re
import subprocess

RESERVED = r".*@|_?Py|holdfast_|_ZNK?4absl"


def open_names(file):
    listed = subprocess.check_output(["nm", "--dynamic", "--undefined-only", file], text=True)
    needed = re.findall(r" U (\S+)", listed)
    assert needed, file
    return [name for name in needed if not re.match(RESERVED, name)]
