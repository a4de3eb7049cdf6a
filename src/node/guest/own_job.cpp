#include "node/guest/own_job.h"

#include <fmt/format.h>

#include <thread>

#include "node/bootstrap/start_context.h"
#include "node/directory/rivals.h"
#include "node/runtime/clock.h"
#include "protocol/membership/view/crew_image.h"
#include "wire/codec.h"

namespace holdfast::core {
namespace {

constexpr Duration kOwnJobLookInterval = std::chrono::milliseconds(200);

// Null if the job in config.dir is not shown to be the guest's.
std::unique_ptr<Endpoint> attach_if_own(const GuestConfig& config) {
  std::unique_ptr<Endpoint> job = attach(config);
  if (config.launch || config.turn.empty()) return job;
  const auto news = decode_value<CrewNews>(job->run({.op = Op::kCrew}).value);
  return news && news->turn == config.turn ? std::move(job) : nullptr;
}

std::unique_ptr<Endpoint> choose_among(const std::vector<Directory>& rivals, GuestConfig config) {
  const Directory shared(config.dir);
  std::vector<std::unique_ptr<Endpoint>> own;
  if (config.launch || !config.turn.empty()) {
    std::vector<Directory> places = rivals;
    places.push_back(shared);
    config.awaits_start = false;
    config.timeout = std::min(config.timeout, GuestConfig{}.timeout);
    for (const Directory& place : places) {
      config.dir = place.path();
      try {
        if (auto job = attach_if_own(config)) own.push_back(std::move(job));
      } catch (const StartError&) {  // NOLINT(bugprone-empty-catch): it is not shown to be that.
      }
    }
  }
  if (own.size() != 1) throw StartError(describe_rivals(shared, rivals));
  return std::move(own.front());
}

}  // namespace

void refuse_anothers_store(const std::string& dir) {
  throw StartError(fmt::format(
      "the store in {:?} does not answer as that of the `holdfast run` or `launch` that started "
      "this process; give each job its own HOLDFAST_DIR, or unset HOLDFAST_LAUNCH_TURN to use it",
      dir));
}

// The guest's own store may be about to start, or be paused and show itself as a rival later.
std::unique_ptr<Endpoint> attach_to_own_job(const GuestConfig& config) {
  const Time deadline = after(read_clock(), config.timeout);
  for (GuestConfig left = config;; std::this_thread::sleep_for(kOwnJobLookInterval)) {
    const std::vector<Directory> rivals = rivals_in(Directory(config.dir));
    if (!rivals.empty()) return choose_among(rivals, config);
    if (auto job = attach_if_own(left)) return job;
    left.timeout = deadline - read_clock();
    if (!config.awaits_start || left.timeout < 2 * kOwnJobLookInterval ||
        (config.interrupted && config.interrupted())) {
      refuse_anothers_store(config.dir);
    }
  }
}

}  // namespace holdfast::core
