#pragma once

#include <string>

#include "tools/system/files.h"

namespace holdfast::tools {

// A name that this process holds on its host until it ends, however it ends.
class Presence {
 public:
  explicit Presence(const std::string& name);  // Of at most 100 bytes.
  static bool exists(const std::string& name);

 private:
  Descriptor socket_;
};

}  // namespace holdfast::tools
