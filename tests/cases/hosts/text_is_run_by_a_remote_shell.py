"""A shell or mpiexec on the way to another host changes an argument, a variable, the input or the directory."""

# Needs: root.

import json
import shlex

from site_without_slurm import Site


def scenario(site):
    site.boot("ssh", 2)
    text = """a b'c"d $(touch ran) `touch ran`; {host} \\ %s"""
    words = [text, ":", "-n", "", "*", "{command}", "line\nbreak"]
    show = "import os, sys, json; print(json.dumps([sys.argv[1:], os.environ['TEXT'], os.getcwd(), input()]))"
    expected = json.dumps([words, text, f"{site.root}/{text}", text])
    for name, options in ("ranks", ""), ("members", "--members 1"):
        code, output = site.play_script(
            f"export TEXT={shlex.quote(text)}; "
            + 'mkdir -p "$TEXT"; cd "$TEXT"; echo "$TEXT" >input; '
            f"holdfast launch --via ssh --hosts n0,n1 --job {name} {options} -- "
            f"$PYTHON -c {shlex.join([show, *words])} <input"
        )
        if code != 0 or output.count(expected) != 2:
            return f"the {name} did not get their text"


Site.play(scenario)
