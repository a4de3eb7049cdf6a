#pragma once

#include <chrono>
#include <optional>
#include <string>

#include "base/types.h"
#include "command/system/files.h"
#include "command/system/process.h"

namespace holdfast::tools {

// A command whose output is kept. Its caller need not wait, as a scheduler's may take minutes.
class Errand {
 public:
  explicit Errand(Launch launch);

  [[nodiscard]] std::optional<int> exit_code() { return process_.exit_code(); }
  [[nodiscard]] std::string output() const;  // With its errors.
  // The output, if it exits with 0 in time.
  std::optional<std::string> await(core::Duration timeout = std::chrono::seconds(60));
  [[nodiscard]] Process& process() { return process_; }

 private:
  Descriptor output_;
  Process process_;
};

}  // namespace holdfast::tools
