#pragma once

#include <fmt/format.h>

#include <csignal>
#include <cstdio>

namespace holdfast::tools {

// A launcher's ranks die with it, so it must outlive a full disk or a closed pipe under its log.
// Call this before any thread starts. A program that this process runs gets the signals again.
inline void outlive_failed_output() {
  sigset_t signals;
  sigemptyset(&signals);
  for (const int number : {SIGPIPE, SIGXFSZ}) sigaddset(&signals, number);
  pthread_sigmask(SIG_BLOCK, &signals, nullptr);
}

// Prints on standard error, and unlike fmt::print drops what cannot be written.
template <class... Arguments>
void say(fmt::format_string<Arguments...> format, Arguments&&... arguments) {
  const std::string text = fmt::format(format, std::forward<Arguments>(arguments)...);
  static_cast<void>(std::fwrite(text.data(), 1, text.size(), stderr));
}

}  // namespace holdfast::tools
