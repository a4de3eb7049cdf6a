#pragma once

#include <atomic>
#include <chrono>
#include <mutex>

#include "client/recipes/client.h"

namespace holdfast::core {

class Session;

// Gives the recipes a store's calls, with its retry_for and the user's interruptions.
class SessionClient final : public Client {
 public:
  // The library's own calls are neither repeated nor interrupted. A task's wait out failovers, and
  // go on while close waits for the task.
  enum class Caller : uint8_t { kUser, kReadOnlyUser, kLibrary, kTask };
  // Every key is promised to be usable again within this time of a failure.
  static constexpr Duration kPatienceOfTasks = std::chrono::seconds(30);

  explicit SessionClient(Session& session, Caller caller = Caller::kUser)
      : session_(session), caller_(caller) {}

  // From then on, a call that has no answer within Session::kSlice fails.
  void hurry_from(std::chrono::steady_clock::time_point time) { hurries_from_ = time; }
  void log_to(std::function<void(std::string_view)> log) { log_ = std::move(log); }
  // Tells a guest's gateway that the end of its connection will be no crash.
  void give_up_seat();
  [[nodiscard]] bool has_seat() const { return seated_.load() != kNever; }

  std::unique_ptr<Flight> begin_flight() override;
  std::vector<std::string> keys_with(const std::string& prefix) override;
  std::vector<std::string> keys_unless_down(const std::string& prefix) override;
  [[nodiscard]] std::optional<Member> member() const override;
  [[nodiscard]] bool is_guest() const override;
  [[nodiscard]] bool is_read_only() const override {
    return caller_ == Caller::kReadOnlyUser || is_snapshot();
  }
  void inspect_view(absl::FunctionRef<void(const View&)> look) override;
  void log_event(std::string_view text) override { log_(text); }
  void note_progress(std::optional<int64_t> whole_step) override;
  Member guest_seat() override;
  bool has_guest_vanished(Member seat) override;
  Time now() override;
  uint64_t random() override;

 private:
  std::vector<std::string> scan(const std::string& prefix, Duration retry_for);
  CrewPtr held_crew(Epoch wanted) override;
  [[nodiscard]] Duration retry_for() const override;

  Session& session_;
  Caller caller_;
  std::chrono::steady_clock::time_point hurries_from_ = decltype(hurries_from_)::max();
  std::function<void(std::string_view)> log_ = [](std::string_view) {};
  std::atomic<uint32_t> gateway_ = 0;  // The rank at which this guest last gave its name,
  std::atomic<Time> seated_{kNever};   // and when.
  CallMutex mutex_;
  CrewPtr crew_;
  std::shared_ptr<const CrewNews> news_;  // That a guest has made it from,
  Time fetched_;                          // and when it last asked.
  const uint64_t guest_name_ = random() >> 32 | 1;
};

}  // namespace holdfast::core
