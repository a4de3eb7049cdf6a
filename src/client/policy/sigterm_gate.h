#pragma once

#include <sys/types.h>

#include <functional>

// Stands between SIGTERM and whatever the program has chosen for it, so that it can be delayed.
// The program's handler still gets each signal, with its sender, and a child gets no gate.
namespace holdfast::core {

struct Gatekeeper {
  // Returns when a SIGTERM from `sender` may pass. That is 0 if this process cannot see it.
  std::function<void(pid_t sender, bool is_fatal)> wait;
  std::function<void()> note_quiet;  // Ten times a second, while none is pending or at the gate.
};

// Puts the gate in front, and starts the thread that calls `keeper`, and that puts it back in front
// of a handler which is installed later. Signals from `trusted` reach a handler at once, as do the
// process's own. Throws std::system_error.
void gate_sigterm(pid_t trusted, Gatekeeper keeper);

bool is_sigterm_at_gate();

}  // namespace holdfast::core
