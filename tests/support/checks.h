#pragma once

#include <filesystem>
#include <fstream>
#include <functional>
#include <thread>

#include "node/runtime/clock.h"

// What tests of real threads and processes ask: whether something comes about, and why it failed.
namespace holdfast::core {

// Far longer than anything should take, even on a busy machine under a sanitizer.
inline constexpr Duration kLong = 30s;
inline constexpr const char* kNoError = "(no error)";

inline bool eventually(const std::function<bool()>& holds, Duration patience = kLong,
                       Duration pause = 5ms) {
  for (const Time deadline = read_clock() + patience; read_clock() < deadline;) {
    if (holds()) return true;
    std::this_thread::sleep_for(pause);
  }
  return false;
}

// The text of the Error that `action` throws. An exception of another kind fails the test.
template <class Error = std::exception>
std::string thrown(const std::function<void()>& action) try {
  action();
  return kNoError;
} catch (const Error& error) {
  return error.what();
}

// Empty until another process has written the whole line.
inline std::string first_line(const std::filesystem::path& file) {
  std::string line;
  return std::getline(std::ifstream(file), line).good() ? line : "";
}

}  // namespace holdfast::core
