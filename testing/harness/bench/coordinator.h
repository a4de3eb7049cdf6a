#pragma once

#include <nlohmann/json.hpp>
#include <optional>
#include <string>
#include <vector>

#include "testing/harness/bench/target.h"

namespace holdfast::bench {

// Keeps the clients of a run in step, through the store that they measure, so that a run needs
// nothing else to span machines. Every client makes the same calls in the same order. They throw
// if the store fails or a client stays away.
class Coordinator {
 public:
  Coordinator(std::unique_ptr<Target> target, uint32_t rank, uint32_t size);

  [[nodiscard]] uint32_t rank() const { return rank_; }
  [[nodiscard]] uint32_t size() const { return size_; }

  // Returns every client's `mine` on client 0, and nothing on the others.
  std::vector<nlohmann::json> gather(const nlohmann::json& mine);
  // Returns on all clients at one moment, as far as their wall clocks agree.
  Clock::time_point start_together();

 private:
  void put(const std::string& key, const nlohmann::json& value);
  nlohmann::json await(const std::string& key);
  std::optional<std::string> answer();

  std::unique_ptr<Target> target_;
  uint32_t rank_;
  uint32_t size_;
  uint32_t round_ = 0;
};

}  // namespace holdfast::bench
