#pragma once

#include <cstdint>
#include <string>

namespace holdfast::tools {

// What is left of the standard input of `launch`, which ranks on other nodes can read only from a
// file.
struct ScriptInput {
  std::string path;     // If it is a file that has a name, and is too large to copy.
  uint64_t offset = 0;  // Where the unread part of that file begins.
  std::string content;  // Otherwise, as of a here-document.
};

// Never waits, and takes nothing from the input, which the script may read on. So a pipe counts
// only if its writer has finished. It says so if one has not.
ScriptInput peek_at_input();

}  // namespace holdfast::tools
