#include "testing/harness/bench/coordinator.h"

#include <fmt/format.h>

#include <stdexcept>
#include <thread>
#include <utility>

namespace holdfast::bench {

using namespace std::chrono_literals;
using WallClock = std::chrono::system_clock;

Coordinator::Coordinator(std::unique_ptr<Target> target, uint32_t rank, uint32_t size)
    : target_(std::move(target)), rank_(rank), size_(size) {}

std::vector<nlohmann::json> Coordinator::gather(const nlohmann::json& mine) {
  const auto key_of = [round = ++round_](uint32_t rank) {
    return fmt::format("team/{}/{}", round, rank);
  };
  put(key_of(rank_), mine);
  std::vector<nlohmann::json> all;
  for (uint32_t rank = 0; rank_ == 0 && rank < size_; ++rank) all.push_back(await(key_of(rank)));
  return all;
}

Clock::time_point Coordinator::start_together() {
  gather(nullptr);
  const std::string key = fmt::format("team/{}/start", round_);
  if (rank_ == 0) put(key, (WallClock::now() + 200ms).time_since_epoch().count());
  const WallClock::time_point wall_start(WallClock::duration(await(key).get<int64_t>()));
  const auto start = Clock::now() + (wall_start - WallClock::now());
  std::this_thread::sleep_until(start);
  return start;
}

void Coordinator::put(const std::string& key, const nlohmann::json& value) {
  const std::string text = value.dump();
  target_->put(0, key, text);
  answer();
}

nlohmann::json Coordinator::await(const std::string& key) {
  for (const auto end = Clock::now() + 10min; Clock::now() < end;) {
    target_->get(0, key);
    if (const auto text = answer()) return nlohmann::json::parse(*text);
    std::this_thread::sleep_for(50ms);
  }
  throw std::runtime_error(fmt::format("no client put {} in 10 minutes: one has died", key));
}

std::optional<std::string> Coordinator::answer() {
  std::optional<Answer::Kind> kind;
  std::string bytes;
  while (!kind) {
    target_->collect(1s, [&](const Answer& answer) {
      kind = answer.kind;
      bytes = answer.bytes;
    });
  }
  if (kind == Answer::Kind::kError) throw std::runtime_error("between phases: " + bytes);
  return kind == Answer::Kind::kDone ? std::optional(bytes) : std::nullopt;
}

}  // namespace holdfast::bench
