"""A model that ends well, but without `close`, exits with 0 though its last background put was dropped
or has failed. With --control it closes, and checks the result.
"""

import subprocess
import sys

from compiled import build
from job import BUILD, CONTROL, run

PROGRAM = r"""
#include <holdfast/ensemble.h>
#include <stdlib.h>
#define MUST(call) if ((call).status > HOLDFAST_NOT_FOUND) return 3
int main(int count, char** words) {
  const char *name = words[1], *end = words[2];
  holdfast_store* store;
  holdfast_checkpoints *saved, *successor;
  MUST(getenv("HOLDFAST_RANK") ? holdfast_open(NULL, &store) : holdfast_attach(NULL, &store));
  MUST(holdfast_checkpoints_open(store, name, strlen(name), 1, 2, &saved));
  MUST(holdfast_checkpoints_open(store, name, strlen(name), 1, 2, &successor));
  MUST(holdfast_checkpoints_resume_alone(saved));
  if (count > 3) MUST(holdfast_checkpoints_resume_alone(successor));
  holdfast_array state = {.data = calloc(9 << 20, 1), .type = "u1", .dimensions = 1, .shape = {9 << 20}};
  MUST(holdfast_checkpoints_start_put(saved, 1, 0, &state));
  if (!strcmp(end, "leave")) holdfast_leave(store);
  if (!strcmp(end, "free")) holdfast_free(store);
  return !strcmp(end, "close") && holdfast_close(store, 60).status != HOLDFAST_OK;
}
"""
# Its guest closes as the function returns, where no exception can be raised.
PYTHON = """
import holdfast, sys
def main():
    store = holdfast.attach()
    saved = store.checkpoints(sys.argv[1])
    saved.resume_alone()
    if len(sys.argv) > 3: store.checkpoints(sys.argv[1]).resume_alone()
    saved.start_put_fields(1, 0, {"state": bytes(9 << 20)})
main()
"""


def scenario(job):
    program, faults = build(job.root, "model.c", PROGRAM), []
    ranks = [job.spawn(rank, 4, retry_for=60, log="off") for rank in range(3 + CONTROL)]

    def play(end, is_replaced, **settings):
        name = f"{'a rank' if settings else 'a guest'}'s {end}" + ", replaced" * is_replaced
        command = [sys.executable, "-B", "-c", PYTHON] if end == "return" else [program]
        env = dict(job.quiet_env(retry_for=60, **settings), PYTHONPATH=BUILD + "/python")
        code = subprocess.call([*command, name, end, *["1"] * is_replaced], env=env, timeout=100)
        with holdfast.attach(job.dir, retry_for=60, timeout=60) as store:
            step = store.checkpoints(name).latest()
            store.erase_prefix(name).wait()
        if (code, step) != ((1, None) if is_replaced else (0, 1)):
            faults.append(f"{name}: exit code {code}, and the latest step is {step}")

    import holdfast

    if not CONTROL:
        play("exit", False, rank=len(ranks), size=4, node="n3")
    for end in ["close"] if CONTROL else ["exit", "leave", "free", "return"]:
        for is_replaced in False, True:
            play(end, is_replaced)
    return "\n".join(faults)


run(scenario)
