#pragma once

#include <cstdlib>
#include <string>

namespace holdfast::core {

// The sides of the trade-off over who does the I/O, chosen by words in HOLDFAST_IO.
struct Experiment {
  std::string words = std::getenv("HOLDFAST_IO") != nullptr ? std::getenv("HOLDFAST_IO") : "";
  [[nodiscard]] bool has(const char* word) const { return words.find(word) != std::string::npos; }

  bool background = has("background");  // The background thread sends and receives.
  bool handoff = has("handoff");        // A caller sends, and the background thread receives.
  bool asio = has("asio");
  bool eager = has("eager");  // The background thread is woken after every call.
  int spin_microseconds = has("longspin") ? 500 : has("spin") ? 100 : 0;
  bool defer = has("defer");
  bool slice = has("slice");
};

inline const Experiment experiment;

}  // namespace holdfast::core
