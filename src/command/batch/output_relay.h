#pragma once

#include <filesystem>
#include <string>
#include <thread>
#include <vector>

namespace holdfast::tools {

// Copies what is added to some files to standard output, in whole lines.
class OutputRelay {
 public:
  void follow(std::filesystem::path path);  // From its present end. Call it before start().
  // Copies on a thread of its own, as a slow reader must not hold up the caller.
  void start();
  void finish();  // Copies all that is left, unfinished lines too.

 private:
  struct Source {
    std::filesystem::path path;
    uint64_t copied = 0;
  };
  static void copy(Source& source, bool is_last);

  std::vector<Source> sources_;
  std::jthread thread_;
};

}  // namespace holdfast::tools
