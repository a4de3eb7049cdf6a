#pragma once

#include <functional>
#include <map>
#include <set>

#include "client/recipes/client.h"

namespace holdfast::core {

// One table that stands for a job, so that a test decides the order of all calls.
class FakeJob {
 public:
  static constexpr uint32_t kRanks = 6;

  FakeJob();
  explicit FakeJob(std::vector<Site> sites, uint32_t copies = 4);

  Outcome apply(const Call& call);
  void change_view(const Change& change);
  void restart(Rank rank);
  // Erases those keys, and gives a view that shows a reset.
  void reset(const std::function<bool(const std::string& key)>& is_lost);
  void restore(uint32_t ranks = kRanks);  // Starts the next job with all keys.
  [[nodiscard]] std::vector<std::string> keys_with(std::string_view part) const;
  [[nodiscard]] size_t bytes() const;
  [[nodiscard]] const View& view() const { return *view_; }

  size_t room = SIZE_MAX;  // Writes that make the table larger than this end Full.
  std::map<std::string, Outcome> table;
  std::function<bool()> cuts_answer = [] { return true; };  // A rank need not.
  size_t bytes_read = 0;
  std::set<uint64_t> dead_guests;  // Their names.
  CrewPtr crew;
  Time time;
  std::vector<std::string> events;
  uint64_t last_number = 0;

 private:
  void launch(Generation generation, uint32_t ranks);
  Outcome write(const Call& call, const Outcome& stored);

  ViewPtr view_;
};

// A rank of it, or a guest.
class FakeProcess final : public Client {
 public:
  enum class Fault : uint8_t {
    kNone,
    kUnavailable,
    kLateAnswer,
    kLost,
    kUnknownButDone,
    kUnknownAndNotDone
  };

  explicit FakeProcess(FakeJob& job, std::optional<Member> member = {})
      : job_(job), member_(member), name_(++job.last_number) {}

  // Runs before each plain call. Whatever it does happens while this process is paused.
  std::function<Fault(const Call&)> before_call;
  // If it is set, the process keeps this view until an answer shows that there is a newer one.
  CrewPtr old_crew;
  bool only_reads = false;
  int collects_until_interrupted = -1;  // Never, if it is negative.
  bool forgets_tickets = false;         // As a process does that has had too many.
  // The writes that ended kUnknownAndNotDone happen after all, unless a settle has stopped them.
  void deliver_late_writes();
  // Makes that happen once, at the first call for which `is_it` is true.
  void at(std::function<bool(const Call&)> is_it, std::function<Fault()> happen);

  void inspect_view(absl::FunctionRef<void(const View&)> look) override { look(job_.view()); }
  void log_event(std::string_view text) override { job_.events.emplace_back(text); }
  Member guest_seat() override { return {{FakeJob::kRanks - 1}, {static_cast<uint32_t>(name_)}}; }
  bool has_guest_vanished(Member seat) override {
    return job_.dead_guests.contains(seat.incarnation.value);
  }
  std::unique_ptr<Flight> begin_flight() override;
  std::vector<std::string> keys_with(const std::string& prefix) override {
    return job_.keys_with(prefix);
  }
  [[nodiscard]] std::optional<Member> member() const override { return member_; }
  [[nodiscard]] bool is_guest() const override { return !member_; }
  [[nodiscard]] bool is_read_only() const override { return only_reads; }
  Time now() override { return job_.time; }
  uint64_t random() override;
  void die() {
    member_ ? job_.change_view({.dead = {*member_}}) : void(job_.dead_guests.insert(name_));
  }

 private:
  class Calls;

  CrewPtr held_crew(Epoch wanted) override {
    return old_crew && old_crew->epoch() >= wanted ? old_crew : job_.crew;
  }
  Outcome answer(const Call& call);

  FakeJob& job_;
  std::optional<Member> member_;
  uint64_t name_;
  std::map<uint64_t, Outcome> settled_;
  std::map<uint64_t, Call> late_writes_;  // By their tickets.
};

// The status with which a recipe ends.
template <class Recipe>
Status status_of(const Recipe& recipe) {
  try {
    recipe();
    return Status::kOk;
  } catch (const CallFailed& failed) {
    return failed.outcome.status;
  }
}

}  // namespace holdfast::core
