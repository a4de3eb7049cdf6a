"""`holdfast launch PROGRAM <<END` gives the ranks an empty input in silence, and succeeds."""

# Needs: slurm.
# Bash makes a short here-document a pipe, and a long one a deleted file. A pipe must also be left for the script, and
# one that never ends must not hold the launch up. The control has only a file.

from slurm import CONTROL, give_up, play, verdict

FORMS = f"""
holdfast launch wc -c <<END
steps=10
END
holdfast launch wc -c <<END
{"x" * 99_999}
END
echo 123456 | {{ holdfast launch true; wc -c; }}
yes | holdfast launch echo ENDLESS
"""
FILE = "echo steps=10 >input; holdfast launch wc -c <input"
output = play(
    "sbatch --nodes=2 input.sbatch",
    {"input.sbatch": "#!/bin/bash\n" + (FILE if CONTROL else FORMS)},
    timeout=60,
)
print(output)
if "ExitCode" not in output:
    give_up("the job did not end")
got = [line for line in output.splitlines() if line.isdigit() or line == "ENDLESS"]
wanted = ["9"] * 2 + ([] if CONTROL else ["100000"] * 2 + ["7"] + ["ENDLESS"] * 2)
verdict(got != wanted and f"the ranks and the script read {got}")
