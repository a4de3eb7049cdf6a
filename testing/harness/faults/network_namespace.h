#pragma once

#include <string>

#include "command/system/files.h"

namespace holdfast::harness {

// A network stack of its own. It is neither named nor mounted, so it goes with its last user.
// Throws std::runtime_error.
class NetworkNamespace {
 public:
  NetworkNamespace();  // A new one, whose loopback is down. The calling thread stays where it is.
  static NetworkNamespace current();

  [[nodiscard]] int descriptor() const { return descriptor_.get(); }
  [[nodiscard]] std::string path() const;  // What `ip` takes after "netns".

  void enter() const;                          // Moves the calling thread here.
  void ip(const std::string& commands) const;  // One a line.
  void forward_packets() const;

 private:
  explicit NetworkNamespace(tools::Descriptor descriptor) : descriptor_(std::move(descriptor)) {}

  tools::Descriptor descriptor_;
};

}  // namespace holdfast::harness
