#pragma once

#include "runtime/listener.h"

namespace holdfast::core {

// A rank's event loop, credentials and listening socket. Start-up sets them up, and the running
// rank takes them over.
struct Networking {
  Reactor reactor;
  Identity identity;
  std::optional<Listener> listener;
};

}  // namespace holdfast::core
