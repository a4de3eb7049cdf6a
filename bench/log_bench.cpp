// Every rank of a simulated job adds one record at the same moment, in each of three ways.
// Usage: log_bench NODES RANKS_PER_NODE
#include <fmt/format.h>

#include "base/log_keys.h"
#include "testing/sim/cluster.h"

namespace holdfast::sim {
namespace {

// `next` gives the call that follows an outcome, or nothing once the record is in.
using NextCall = std::function<std::optional<Call>(const Call&, const Outcome&)>;

void time_appends(const Job& job, const char* name, const Call& first, const NextCall& next) {
  Cluster cluster(job, 1);
  cluster.agenda().run_for(2s);
  size_t calls = 0;
  size_t done = 0;
  size_t failed = 0;
  const std::function<void(Process&, const Call&)> make = [&](Process& process, const Call& call) {
    ++calls;
    process.call(call, [&, call](const std::optional<Outcome>& answer) {
      const Outcome& outcome = answer.value();
      if (outcome.status != core::Status::kOk && outcome.status != core::Status::kConflict) {
        ++failed;
      } else if (const std::optional<Call> further = next(call, outcome)) {
        cluster.agenda().after({}, [&, call = *further] { make(process, call); });
      } else {
        ++done;
      }
    });
  };
  const Instant began = cluster.now();
  for (Process& process : cluster.processes()) make(process, first);
  constexpr size_t kMostCalls = 2'000'000;
  cluster.agenda().run_until(
      [&] { return done + failed == job.sites.size() || calls >= kMostCalls; }, 2s);
  fmt::print("{}: {} of {} records after {:.1f} simulated ms, with {} calls and {} errors\n", name,
             done, job.sites.size(),
             std::chrono::duration<double, std::milli>(cluster.now() - began).count(), calls,
             failed);
}

void compare_appends(const Job& job) {
  const Value record = Value::copy_of(std::string(100, 'r'));
  time_appends(job, "append", {Op::kAppend, length_key("out"), record},
               [](const Call&, const Outcome&) { return std::nullopt; });
  time_appends(job, "add, then put", {Op::kAdd, "end", {}, 1},
               [&](const Call& last, const Outcome& outcome) -> std::optional<Call> {
                 if (last.op == Op::kPut) return std::nullopt;
                 return Call{Op::kPut, std::to_string(outcome.number), record};
               });
  time_appends(job, "conditional puts", {Op::kPutIf, "page", record},
               [&](const Call&, const Outcome& outcome) -> std::optional<Call> {
                 if (outcome.status == core::Status::kOk) return std::nullopt;
                 return Call{Op::kPutIf, "page", record, outcome.version};
               });
}

}  // namespace
}  // namespace holdfast::sim

int main(int argc, char** argv) {
  if (argc != 3) return 2;
  holdfast::sim::compare_appends(
      {.sites = holdfast::core::uniform_sites(std::stoul(argv[1]), std::stoul(argv[2]), 64)});
}
