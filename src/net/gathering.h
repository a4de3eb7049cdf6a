#pragma once

#include "net/opening.h"

namespace holdfast::core {

// Rank 0's side of a new job: it takes every rank's registration, and then launches.
class Gathering {
 public:
  explicit Gathering(Opening& opening);
  Gathering(const Gathering&) = delete;
  Gathering& operator=(const Gathering&) = delete;
  ~Gathering() { opening_.answer_callers = nullptr; }

  [[nodiscard]] const Meeting& meeting() const { return meeting_; }

  // Publishes the meeting and returns view 0. Returns null, having withdrawn, once `called_off()`.
  // Throws StartError, which the other ranks get too.
  ViewPtr run(absl::FunctionRef<bool()> called_off);

 private:
  void answer_callers();
  Progress admit(const Registration& registration, const Channel& channel);
  [[nodiscard]] std::string disagreement(const Registration& theirs) const;
  [[nodiscard]] std::string describe_missing() const;
  void check_meeting_is_ours();
  void settle_addresses();
  ViewPtr launch();
  [[noreturn]] void fail();

  Opening& opening_;
  const RankConfig& config_ = opening_.config;
  Meeting meeting_;
  Roster roster_;
  std::vector<uint64_t> processes_;  // By rank; 0 until it has arrived.
  uint32_t arrived_ = 1;
  Address reached_at_;  // Where the first rank from another host found this one.
};

}  // namespace holdfast::core
