"""Ranks and members get the part of the input that the batch script has already read."""

# Needs: slurm.
# A large file is not copied, so it takes another way. In the control the files have no first line.

from slurm import CONTROL, give_up, play, verdict

RANK = """
import os, sys, holdfast
with holdfast.attach() if "HOLDFAST_MEMBER" in os.environ else holdfast.open():
    print("READ", repr(sys.stdin.readline()), len(sys.stdin.read()), flush=True)
"""
HEADER, READ = ("true", "true") if CONTROL else ("echo header", "read")
SCRIPT = f"""#!/bin/bash
{{ {HEADER}; echo steps=5; }} | tee large >small; head -c 17000000 /dev/zero >>large
{{ {READ}; holdfast launch $PYTHON rank.py; read; echo "SCRIPT $REPLY"; }} <small
{{ {READ}; holdfast launch $PYTHON rank.py; }} <large
{{ {READ}; holdfast launch --members 1 $PYTHON rank.py; }} <large
"""
output = play("sbatch --nodes=3 job.sh", {"job.sh": SCRIPT, "rank.py": RANK}, timeout=90)
print(output)
if output.count("READ") != 9:
    give_up("the program did not run")
counts = [output.count(f"READ 'steps=5\\n' {rest}\n") for rest in (0, 17000000)]
verdict((counts != [3, 6] or "SCRIPT steps=5" not in output) and "an input began at another place")
