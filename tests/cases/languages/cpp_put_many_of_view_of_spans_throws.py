"""C++: `put_many` over a view of spans into a field copies all of it, and throws if that does not fit.

The guest has 1 GiB of field and a limit of 768 MiB more. With --control the pairs are in a vector.
"""

import subprocess
import tempfile

from compiled import build
from job import CONTROL, run

PROGRAM = """
#include <holdfast/store.h>
#include <sys/resource.h>
#include <iostream>
#include <ranges>
int main() {
  const rlimit limit{size_t{1792} << 20, size_t{1792} << 20};
  setrlimit(RLIMIT_DATA, &limit);
  auto store = holdfast::Store::attach().value();
  const std::vector<double> field(size_t{128} << 20, 1.0);
  const size_t block = field.size() / 256;
  const auto view = std::views::iota(0, 256) | std::views::transform([&](int i) {
    return std::pair(std::to_string(i), std::span(field).subspan(i * block, block));
  });
  int stored = 0;
  for (const auto& put : store.put_many(PAIRS)) stored += put.ok();
  std::cout << stored;
}
""".replace("PAIRS", "std::vector(view.begin(), view.end())" if CONTROL else "view")


def scenario(job):
    job.ranks(1, memory="2G")
    with tempfile.TemporaryDirectory() as folder:
        program = build(folder, "field.cpp", PROGRAM)
        done = subprocess.run(
            [program], env=job.quiet_env(retry_for=20), capture_output=True, text=True
        )
    return done.stdout != "256" and f"exit {done.returncode}: {done.stdout} {done.stderr}"


run(scenario)
