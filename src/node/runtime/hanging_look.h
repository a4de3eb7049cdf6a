#pragma once

#include <functional>

namespace holdfast::core {

// Runs `look` on a thread of its own, and returns whether it has ended within 2 s. Otherwise it is
// left to run, so it must own all that it uses. Until then no other is begun. What it throws in
// time is passed on.
bool look_unless_it_hangs(std::function<void()> look);

}  // namespace holdfast::core
