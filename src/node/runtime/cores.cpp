#include "node/runtime/cores.h"

#include <fmt/format.h>

namespace holdfast::core {

Cores Cores::of_process(pid_t id) {
  Cores cores;
  return sched_getaffinity(id, sizeof cores.set_, &cores.set_) == 0 ? cores : Cores{};
}

// The kernel cuts a wish for all down to those. The thread stays where it is meanwhile.
Cores Cores::allowed() {
  const Cores own = of_this_thread();
  if (own.empty()) return own;
  Cores all;
  for (int core = 0; core < kMost; ++core) all.add(core);
  all.move_this_thread();
  const Cores granted = of_this_thread();
  own.move_this_thread();
  return granted;
}

Cores Cores::without(const Cores& others) const {
  Cores rest;
  for (int core = 0; core < kMost; ++core) {
    if (has(core) && !others.has(core)) rest.add(core);
  }
  return rest;
}

std::string Cores::text() const {
  std::string list;
  for (int first = 0; first < kMost; ++first) {
    if (!has(first) || (first > 0 && has(first - 1))) continue;
    int last = first;
    while (last + 1 < kMost && has(last + 1)) ++last;
    list += fmt::format("{}{}", list.empty() ? "" : ",", first);
    if (last > first) list += fmt::format("-{}", last);
  }
  return list;
}

void Cores::move_this_thread() const {
  if (!empty()) sched_setaffinity(0, sizeof set_, &set_);
}

}  // namespace holdfast::core
