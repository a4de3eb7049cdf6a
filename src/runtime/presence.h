#pragma once

#include <string>

#include "runtime/descriptor.h"

namespace holdfast::core {

// A name that this process holds on its host until it ends, however it ends.
class Presence {
 public:
  // The name has at most 100 bytes. If another process holds it, this one does not.
  explicit Presence(const std::string& name);
  // Also true if that cannot be found out.
  static bool exists(const std::string& name);

 private:
  Descriptor socket_;
};

}  // namespace holdfast::core
