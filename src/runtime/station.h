#pragma once

#include "runtime/listener.h"

namespace holdfast::core {

// A rank's place on the network. Start-up builds it, and the running rank takes it over.
struct Station {
  Reactor reactor;
  Identity identity;
  std::optional<Listener> listener;
};

}  // namespace holdfast::core
