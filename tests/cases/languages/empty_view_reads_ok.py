"""In C++, reading an array into an empty vector says OK, reads nothing, and leaks the whole
array.
"""

import subprocess

from job import BUILD, CONTROL, run

PROGRAM = r"""
#include <holdfast/store.h>
#include <cstdio>
#include <fstream>
long resident() { long size, pages; std::ifstream("/proc/self/statm") >> size >> pages; return pages / 256; }
int main(int count, char**) {
  holdfast::Store store = holdfast::Store::open({.retry_for = holdfast::Seconds(60)}).value();
  const std::vector<double> field(1'000'000, 1.5);
  auto saved = store.checkpoints("model", 1).value();
  saved.put(1, 0, holdfast::ArrayView(field)).check();
  store.put_array("field", holdfast::ArrayView(field)).check();
  std::vector<double> state(count - 1);
  const long before = resident();
  int ok = 0;
  for (int round = 0; round < 10; ++round) {
    ok += saved.get(1, 0, holdfast::ArrayView(state)).status() == holdfast::Status::kOk;
    ok += store.get_array("field", holdfast::ArrayView(state)).status() == holdfast::Status::kOk;
  }
  std::printf("%d of 20 reads of 1,000,000 elements into %zu were OK; the process grew by %ld MiB\n", ok, state.size(), resident() - before);
  store.close().check();
  return ok > 0 ? 10 : 0;
}
"""


def scenario(job):
    program = job.root + "/reader"
    subprocess.run(
        [
            "g++",
            "-std=c++20",
            "-x",
            "c++",
            "-",
            "-o",
            program,
            "-I" + BUILD + "/../include",
            "-L" + BUILD + "/lib",
            "-lholdfast",
            "-Wl,-rpath," + BUILD + "/lib",
        ],
        input=PROGRAM,
        text=True,
        check=True,
    )
    code = subprocess.run(
        [program] + ["1"] * CONTROL, env=job.quiet_env(rank=0, size=1), timeout=60
    ).returncode
    assert code in (0, 10), code
    return code and "a read into the wrong shape was OK"


run(scenario)
