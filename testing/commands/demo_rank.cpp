#include "testing/commands/demo_rank.h"

#include <fmt/format.h>

#include <cstdlib>
#include <random>
#include <thread>

#include "client/api/boundary.h"

namespace holdfast::cli {
namespace {

using namespace std::chrono_literals;

constexpr const char* kEventFile = "events";

// The ensemble's calls repeat by themselves, and so would hide a stall or a late answer. These show
// the five promises: ranks race to replace the values of a few keys, which lie all over the job.
void probe(const std::stop_token& stop, Recorder& recorder, int rank, int keys) {
  std::minstd_rand random(rank + 1);
  for (uint64_t round = 0; !stop.stop_requested(); ++round) {
    const std::string key = fmt::format("probe/{}", random() % keys);
    core::Outcome seen;
    do {
      std::this_thread::sleep_for(40ms);
      seen = recorder.run({.op = core::Op::kGet, .key = key});
    } while (seen.status == core::Status::kUnavailable && !stop.stop_requested());
    // One value in 32 is a block.
    std::string value = fmt::format("rank {}, round {}", rank, round);
    if (random() % 32 == 0) value.resize(size_t{64} << 10 << random() % 5);
    recorder.run({core::Op::kPutIf, key, core::Value::copy_of(value), seen.version});
  }
}

}  // namespace

Recorder::Recorder(Store& store, const std::filesystem::path& dir, bool audit)
    : endpoint_(store.raw()->session->endpoint()),
      client_{.rank = {static_cast<uint32_t>(store.rank() < 0 ? store.size() : store.rank())}},
      audit_(audit),
      history_(dir / fmt::format("{}{}", client_.rank.value, harness::kHistoryExtension)) {}

core::Outcome Recorder::run(core::Call call) {
  harness::Request request = harness::Request::of(client_, call, harness::wall_time());
  request.audit = audit_;
  const uint64_t number = history_.begin(call.key, request);
  core::Outcome outcome = endpoint_.run(std::move(call));
  history_.end(number, harness::Response::of(outcome, harness::wall_time()));
  return outcome;
}

int run_demo_rank(tidewater::Ensemble ensemble, Seconds step_time) {
  const char* dir_name = std::getenv("HOLDFAST_DIR");
  Store store = Store::open({.retry_for = tidewater::kRetryFor}).value();
  const std::filesystem::path dir = dir_name;
  Recorder recorder(store, dir, false);
  // Each event is one small append, so those of different ranks never mix.
  std::ofstream events(dir / kEventFile, std::ios::app | std::ios::binary);
  const auto report = [&](const tidewater::Event& event) {
    events.write(reinterpret_cast<const char*>(&event), sizeof event).flush();
  };
  {
    const std::jthread prober(probe, std::ref(recorder), store.rank(), 2 * store.size());
    tidewater::work(store, {ensemble, step_time, report});
  }
  if (store.barrier("end").value().front() == store.rank()) store.put(kDemoDoneKey, "").check();
  store.wait(kDemoOverKey, 0, kForever).check();
  store.close().check();
  return 0;
}

EventLog::EventLog(const std::filesystem::path& dir)
    : file_(dir / kEventFile, std::ios::in | std::ios::app | std::ios::binary) {}

std::vector<tidewater::Event> EventLog::read() {
  std::vector<tidewater::Event> events;
  for (tidewater::Event event{};;) {
    const auto start = file_.tellg();
    if (!file_.read(reinterpret_cast<char*>(&event), sizeof event)) {
      file_.clear();
      file_.seekg(start);
      return events;
    }
    events.push_back(event);
  }
}

}  // namespace holdfast::cli
