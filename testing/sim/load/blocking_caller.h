#pragma once

#include "node/runtime/endpoint.h"
#include "testing/sim/cluster.h"

namespace holdfast::sim {

// Lets a tool's code call through a simulated process. The cluster runs while the tool waits.
class BlockingCaller final : public Endpoint {
 public:
  BlockingCaller(Cluster& cluster, Rank rank)
      : cluster_(cluster), process_(cluster.process(rank)) {}

  void run(std::span<Call> calls, std::span<Outcome> outcomes) override {
    size_t open = calls.size();
    for (size_t index = 0; index < calls.size(); ++index) {
      process_.call(std::move(calls[index]), [&, index](std::optional<Outcome> outcome) {
        outcomes[index] = std::move(outcome).value_or(Outcome{core::Status::kClosed});
        --open;
      });
    }
    if (!drive([&] { return open == 0; }, 1min)) throw Violation("bounded calls", "one never ends");
  }
  bool drive(const std::function<bool()>& ready, Duration timeout) override {
    return ready() || cluster_.agenda().run_until(ready, timeout);
  }
  void start(const CallSource& /*source*/,
             std::function<void(size_t, Outcome&&)> /*done*/) override {
    throw std::logic_error("a BlockingCaller makes only blocking calls");
  }
  void cancel_waits(const void* /*owner*/) override {}
  void shutdown() override {}

 private:
  Cluster& cluster_;
  Process& process_;
};

}  // namespace holdfast::sim
