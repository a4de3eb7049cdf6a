#pragma once

#include <sys/wait.h>

#include <cstdio>
#include <nlohmann/json.hpp>
#include <string>

namespace holdfast::harness {

inline const std::string kPrograms = HOLDFAST_BINARY_DIR "/bin";
inline const std::string kHoldfast = kPrograms + "/holdfast";

struct Ran {
  int code = 0;
  std::string output;

  [[nodiscard]] nlohmann::json json() const { return nlohmann::json::parse(output); }
};

// Runs a shell script with our programs on the PATH.
inline Ran shell(const std::string& script) {
  // NOLINTNEXTLINE(cert-env33-c): these tests type what a user would.
  FILE* pipe = popen(("PATH='" + kPrograms + "':$PATH; " + script).c_str(), "r");
  Ran ran;
  for (int byte = 0; (byte = std::fgetc(pipe)) != EOF;) ran.output += static_cast<char>(byte);
  const int status = pclose(pipe);
  ran.code = WIFEXITED(status) ? WEXITSTATUS(status) : -1;
  return ran;
}

}  // namespace holdfast::harness
