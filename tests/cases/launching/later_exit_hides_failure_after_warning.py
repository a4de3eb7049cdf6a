"""After a warning SIGTERM, one thread calls `_exit(7)`, but the job ends with another's later code.

In the control no other thread ends the rank.
"""

# Needs: slurm.

from slurm import CONTROL, verdict
from warned import warn

RANK = """
static void* fail(void* unused) { _exit(7); }
static void* succeed(void* unused) { usleep(500000), sleep(PAUSE), _exit(0); }
int main(void) {
  open_store(), await_hold();
  if (open("failing", O_CREAT | O_EXCL, 0600) < 0) _exit(0);
  for (int i = 0; i < 50; ++i) start(succeed, NULL);
  start(fail, NULL), succeed(NULL);
}
"""
output = warn(RANK.replace("PAUSE", "300" if CONTROL else "0"))
verdict("ExitCode=7:0" not in output and "the first exit code was lost")
