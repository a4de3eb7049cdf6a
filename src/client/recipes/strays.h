#pragma once

#include <map>
#include <mutex>

#include "client/recipes/crew.h"

namespace holdfast::core {

// A thin rank counts as down with its node's storers, though it may be on its way to another node.
// This process's barriers give it the time for that, once for each such failure. Thread-safe.
class Strays {
 public:
  // For a rank that does not work. It is in the past unless the rank may be a stray.
  Time awaited_until(const Crew& crew, Rank rank, Time now);

 private:
  struct Sighting {
    Epoch down_since;
    Time at;
  };

  std::mutex mutex_;
  std::map<uint32_t, Sighting> sightings_;  // By node.
};

}  // namespace holdfast::core
