"""Where `ptrace` is forbidden, ranks with no handler die of a warning SIGTERM, unsaved."""

# Needs: slurm.
# Expected to fail: bug 5116.

import tempfile

import compiled
from ended_job import end_by
from sealed_save import NO_PTRACE

with tempfile.TemporaryDirectory() as folder:
    library = compiled.library(folder + "/no_ptrace.so", NO_PTRACE)
    end_by("scancel --signal=TERM 1", submit=f"--export=ALL,LD_PRELOAD={library}")
