// What watching a job costs: a call's counting on this machine, and one survey of a simulated job.
// Usage: watching_bench NODES RANKS_PER_NODE
#include <fmt/format.h>

#include "client/policy/reading.h"
#include "protocol/flow/call_meter.h"
#include "testing/sim/load/blocking_caller.h"
#include "wire/codec.h"

namespace holdfast::sim {
namespace {

void time_counting(int calls_per_second) {
  constexpr int kCalls = 20'000'000;
  Stats stats;
  Time now;
  CallMeter meter(stats, now, 1);
  const Call call{.key = "member/00001234/state"};
  const Outcome outcome;
  const auto began = std::chrono::steady_clock::now();
  for (int64_t count = 0; count < kCalls; ++count) {
    now += Duration(1'000'000 / calls_per_second);
    meter.on_end(call, outcome, Duration(count % 512));
  }
  const std::chrono::duration<double, std::nano> took = std::chrono::steady_clock::now() - began;
  fmt::print("counting at {} calls/s: {:.1f} ns a call\n", calls_per_second, took.count() / kCalls);
}

// Counts all messages but those that an idle job sends too.
class CallTraffic : public Observer {
 public:
  void on_receive(const Process& at, Member /*from*/, const Envelope& envelope) override {
    if (std::holds_alternative<MembershipMessage>(envelope.message) ||
        std::holds_alternative<RoutingMessage>(envelope.message)) {
      return;
    }
    ++messages_;
    bytes_ += encoded_size(envelope);
    most_messages_ = std::max(most_messages_, ++by_rank_[at.rank()].first);
    most_bytes_ = std::max(most_bytes_, by_rank_[at.rank()].second += encoded_size(envelope));
  }

  void measure(Cluster& cluster, const char* name, const std::function<void()>& ask) {
    *this = {};
    const Instant began = cluster.now();
    ask();
    const double took = std::chrono::duration<double, std::milli>(cluster.now() - began).count();
    cluster.agenda().run_for(1500ms);  // For the probes that follow.
    fmt::print("{}: {:.1f} simulated ms; {} messages, {} bytes; the busiest rank gets {} and {}\n",
               name, took, messages_, bytes_, most_messages_, most_bytes_);
  }

 private:
  std::map<Rank, std::pair<size_t, size_t>> by_rank_;
  size_t messages_ = 0;
  size_t bytes_ = 0;
  size_t most_messages_ = 0;
  size_t most_bytes_ = 0;
};

void survey(uint32_t nodes, uint32_t ranks_per_node) {
  Cluster cluster({.sites = uniform_sites(nodes, ranks_per_node, std::clamp(nodes / 8, 1U, 64U))},
                  1);
  cluster.agenda().run_for(2s);
  CallTraffic traffic;
  cluster.watch(traffic);
  BlockingCaller caller(cluster, {1});
  const uint32_t ranks = cluster.layout().size();
  traffic.measure(cluster, "four gets and a put from each rank", [&] {
    for (Process& process : cluster.processes()) {
      for (int count = 0; count < 5; ++count) {
        process.call(
            {count == 0 ? Op::kPut : Op::kGet, fmt::format("member/{}/{}", process.index(), count)},
            [](const auto& /*outcome*/) {});
      }
    }
  });
  traffic.measure(cluster, "a survey", [&] {
    const Reading reading = read_job(caller, cluster.shared_view());
    fmt::print("{} of {} ranks answer\n",
               std::count(reading.answered.begin(), reading.answered.end(), true), ranks);
  });
  traffic.measure(cluster, "asking each rank", [&] {
    for (uint32_t first = 0; first < ranks; first += 2048) {
      std::vector<Call> calls;
      for (uint32_t rank = first; rank < std::min(ranks, first + 2048); ++rank) {
        calls.push_back({.op = Op::kStats, .target = rank});
      }
      std::vector<Outcome> outcomes(calls.size());
      caller.run(calls, outcomes);
    }
  });
}

}  // namespace
}  // namespace holdfast::sim

int main(int argc, char** argv) {
  if (argc != 3) return 2;
  for (const int rate : {50, 10'000, 1'000'000}) holdfast::sim::time_counting(rate);
  holdfast::sim::survey(std::stoul(argv[1]), std::stoul(argv[2]));
}
