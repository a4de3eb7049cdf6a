#pragma once

#include <filesystem>
#include <string>
#include <vector>

namespace holdfast::tools {

// Copies what is added to some files to standard output, in whole lines.
class OutputRelay {
 public:
  void follow(std::filesystem::path path);  // From its present end.
  // Looks at the next `files` of them, in turn.
  void copy(size_t files);
  void finish();  // Copies all that is left, unfinished lines too.

 private:
  struct Source {
    std::filesystem::path path;
    uint64_t copied = 0;
  };
  static void copy(Source& source, bool is_last);

  std::vector<Source> sources_;
  size_t next_ = 0;
};

}  // namespace holdfast::tools
