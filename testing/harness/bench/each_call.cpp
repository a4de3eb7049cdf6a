#include "testing/harness/bench/each_call.h"

#include <fmt/format.h>

#include <cstdlib>
#include <filesystem>
#include <stdexcept>
#include <thread>

namespace holdfast::bench {
namespace {

using namespace std::chrono_literals;
using WallClock = std::chrono::system_clock;

void require(bool holds, std::string_view what) {
  if (!holds) throw std::runtime_error(fmt::format("wrong answer: {}", what));
}

// All ranks repeat `call` for `seconds`. Returns how often this one did.
template <class Function>
uint64_t time_repeats(Run& run, const char* name, Seconds seconds, Function call) {
  Tally tally{.seconds = seconds.count()};
  const auto start = run.coordinator().start_together();
  for (auto now = start; now < start + seconds;) {
    call();
    const auto before = std::exchange(now, Clock::now());
    tally.latency.add(now - before);
    ++tally.puts;
  }
  run.record(name, tally, 0);
  return tally.puts;
}

// From just before rank 0 puts a key until each of the others has it from wait.
void time_wait(Store& store, Run& run) {
  constexpr int kRounds = 50;
  Tally tally{.seconds = 1};
  const auto start = run.coordinator().start_together();
  for (int round = 1; round <= kRounds; ++round) {
    const std::string key = fmt::format("calls/go/{}", round);
    if (store.rank() == 0) {
      std::this_thread::sleep_until(start + round * 20ms);
      store.put(key, std::to_string(WallClock::now().time_since_epoch().count())).check();
    } else {
      const Result item = store.wait(key, 0, 10s);
      const WallClock::duration sent(std::stoll(std::string(item.check().value())));
      tally.latency.add(WallClock::now().time_since_epoch() - sent);
      ++tally.gets;
    }
  }
  run.record("wait_for_one_key", tally, 0);
}

// Rank 0 does `job`, which handles `keys` keys, while the others serve.
template <class Function>
void time_once(Run& run, const char* name, uint64_t keys, Function job) {
  const auto start = run.coordinator().start_together();
  if (run.coordinator().rank() != 0) return;
  job();
  const double seconds = Seconds(Clock::now() - start).count();
  run.report()[name] = {{"seconds", seconds}, {"keys_per_s", static_cast<double>(keys) / seconds}};
}

void time_whole_store_calls(Store& store, uint64_t keys, Run& run) {
  time_once(run, "scan", keys, [&] {
    uint64_t seen = 0;
    for (std::string_view key : store.scan("load/").value())
      seen += key.starts_with("load/k") ? 1 : 0;
    require(seen == keys, "a scan missed or repeated keys");
  });
  if (const char* dir = std::getenv("HOLDFAST_DIR")) {
    const auto path = std::filesystem::path(dir) / "bench-snapshot";
    time_once(run, "snapshot", keys, [&] { store.snapshot(path)->wait().check(); });
    if (store.rank() == 0) std::filesystem::remove_all(path);
  }
  time_once(run, "erase_prefix", keys, [&] {
    require(store.erase_prefix("load/")->wait().check().number() == static_cast<int64_t>(keys),
            "keys were not erased");
  });
}

}  // namespace

void time_each_call(Store& store, const Plan& plan, Run& run) {
  const Seconds seconds(plan.seconds / 4);
  const std::string own_key = fmt::format("calls/own/{}", store.rank());
  const std::string value(plan.value_bytes, 'v');

  uint64_t version = 0;
  time_repeats(run, "put_if", seconds,
               [&] { version = store.put_if(own_key, value, version).check().version(); });
  std::string buffer(value.size(), '\0');
  time_repeats(run, "get_into", seconds, [&] {
    require(store.get_into(own_key, buffer).check().version() == version && buffer == value,
            "get_into did not return the last put");
  });
  time_repeats(run, "put_then_erase", seconds, [&] {
    store.put(own_key, value).check();
    store.erase(own_key).check();
  });
  const uint64_t adds =
      time_repeats(run, "add_to_one_counter", seconds, [&] { store.add("calls/count").check(); });
  store.add("calls/count", -static_cast<int64_t>(adds)).check();
  run.coordinator().start_together();
  require(store.add("calls/count", 0).check().number() == 0, "adds were lost or doubled");

  time_wait(store, run);
  time_whole_store_calls(store, plan.load().keys, run);
  // Freed memory goes back to the system once it has been idle for a second or two.
  run.coordinator().start_together();
  std::this_thread::sleep_for(Seconds(plan.seconds));
  run.measure_memory("erased_mb");
}

}  // namespace holdfast::bench
