#pragma once

#include "base/errors.h"
#include "node/runtime/endpoint.h"
#include "node/runtime/loop.h"

namespace holdfast::core {

// An Endpoint over a machine and its loop. `Driven` is a Machine with a reactor().
template <class Interface, class Driven>
class LoopEndpoint : public Interface {
 public:
  template <class... Arguments>
  explicit LoopEndpoint(Arguments&&... arguments)
      : machine_(std::make_unique<Driven>(std::forward<Arguments>(arguments)...)),
        loop_(std::make_unique<Loop>(machine_->reactor(), *machine_)) {}

  // A forked child has no background thread, and may have copied the state in mid-change.
  ~LoopEndpoint() override {
    if (!forked()) return;
    [[maybe_unused]] const Loop* loop = loop_.release();
    [[maybe_unused]] const Driven* machine = machine_.release();
  }

  void run(std::span<Call> calls, std::span<Outcome> outcomes) override {
    loop().run(calls, outcomes);
  }
  void start(const CallSource& source, PendingCalls::Done done) override {
    loop().start(source, std::move(done));
  }
  void cancel_waits(const void* owner) override { loop().cancel_waits(owner); }
  void stop_retrying(const void* owner) override { loop().stop_retrying(owner); }
  bool drive(const std::function<bool()>& ready, Duration timeout) override {
    return loop().drive(ready, timeout);
  }
  bool abandon_own_wait() override { return loop().abandon_own_wait(); }
  void shutdown() override {
    if (!forked()) loop_->shutdown();
  }

 protected:
  Loop& loop() {
    if (forked()) throw ForkedError();
    return *loop_;
  }
  [[nodiscard]] const Driven& machine() const { return *machine_; }
  Driven& machine() { return *machine_; }

 private:
  [[nodiscard]] bool forked() const { return depth_ != fork_depth(); }

  uint32_t depth_ = fork_depth();
  std::unique_ptr<Driven> machine_;
  std::unique_ptr<Loop> loop_;
};

}  // namespace holdfast::core
