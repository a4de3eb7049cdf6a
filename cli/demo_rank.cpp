#include "cli/demo_rank.h"

#include <fmt/format.h>

#include <cstdlib>

#include "api/translate.h"

namespace holdfast::cli {
namespace {

constexpr const char* kEventFile = "events";

core::Op op_of(holdfast_op op) { return core::translate(holdfast_call{.op = op}).op; }

}  // namespace

Recorder::Recorder(Store& store, const std::filesystem::path& dir, bool audit)
    : store_(store),
      client_{.rank = {static_cast<uint32_t>(store.rank() < 0 ? store.size() : store.rank())}},
      audit_(audit),
      history_(dir / fmt::format("{}{}", client_.rank.value, harness::kHistoryExtension)) {}

Result Recorder::operator()(const Call& call) {
  const holdfast_call& raw = *Call::raw(&call);
  if (raw.op != HOLDFAST_SETTLE) key_.assign(raw.key, raw.key_size);
  const std::string_view value(static_cast<const char*>(raw.value), raw.value_size);
  const uint64_t number =
      history_.begin(key_, {.client = client_,
                            .op = op_of(raw.op),
                            .audit = audit_,
                            .argument = raw.op == HOLDFAST_SETTLE ? raw.ticket : raw.version,
                            .value = harness::Fingerprint::of(value),
                            .begin = harness::wall_time()});
  Result result = store_.run(call);
  history_.end(number, harness::Response::of(result, harness::wall_time()));
  return result;
}

int run_demo_rank(tidewater::Ensemble ensemble, Seconds step_time) {
  const char* dir_name = std::getenv("HOLDFAST_DIR");
  Store store = Store::open().value();
  const std::filesystem::path dir = dir_name;
  Recorder recorder(store, dir, false);
  const tidewater::PatientStore calls(std::ref(recorder));
  // Each event is one small append, so those of different ranks never mix.
  std::ofstream events(dir / kEventFile, std::ios::app | std::ios::binary);
  const auto report = [&](const tidewater::Event& event) {
    events.write(reinterpret_cast<const char*>(&event), sizeof event).flush();
  };
  tidewater::Worker(store, calls, {ensemble, step_time, report}).run();
  tidewater::PatientStore(store).run(Call::wait(kDemoOverKey, 0, kForever)).check();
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
