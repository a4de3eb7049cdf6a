#pragma once

#include <exception>
#include <semaphore>
#include <thread>

#include "client/recipes/client.h"
#include "testing/sim/cluster.h"

namespace holdfast::sim {

// Blocking application code on a simulated process. It has a thread for its stack, but runs only
// while the agenda waits for it, so a seed still replays. It stands still while its process does.
class Program final : public Client {
 public:
  // Shares one Crew among all programs that hold the same view.
  using CrewByEpoch = std::map<Epoch, CrewPtr>;

  Program(Cluster& cluster, Process& process, CrewByEpoch& crews, Duration retry_for, uint64_t seed,
          std::function<void(Program&)> body);
  ~Program() override;

  // Whether it has returned, or its process has died. An exception from it leaves the agenda.
  [[nodiscard]] bool has_ended() const { return has_returned_ || process_.dead(); }
  [[nodiscard]] Process& process() const { return process_; }
  Dice& dice() { return dice_; }
  std::function<void(const Call&)> on_call;  // May be empty.
  bool acts_as_guest = false;  // The recipes then cannot learn of its death from a view.

  std::unique_ptr<Flight> begin_flight() override;
  std::vector<std::string> keys_with(const std::string& prefix) override;
  [[nodiscard]] std::optional<Member> member() const override {
    return acts_as_guest ? std::nullopt : std::optional(process_.member());
  }
  [[nodiscard]] bool is_guest() const override { return acts_as_guest; }
  void inspect_view(absl::FunctionRef<void(const View&)> look) override {
    look(process_.peer().view());
  }
  Time now() override;
  uint64_t random() override { return dice_.next() | 1; }

 private:
  class SimulatedFlight;
  struct Discarded {};

  CrewPtr held_crew(Epoch wanted) override;
  [[nodiscard]] Duration retry_for() const override { return retry_for_; }
  void resume_after(Span delay);
  void resume();
  void yield();

  Cluster& cluster_;
  Process& process_;
  CrewByEpoch& crews_;
  Duration retry_for_;
  Dice dice_;
  std::binary_semaphore may_run_{0};
  std::binary_semaphore has_yielded_{0};
  uint64_t turn_ = 0;  // A waking that was asked for in an earlier turn is void.
  bool has_returned_ = false;
  bool is_discarded_ = false;
  std::exception_ptr failure_;
  std::thread thread_;
};

}  // namespace holdfast::sim
