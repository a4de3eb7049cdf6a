#pragma once

#include <vector>

#include "protocol/kademlia/layout.h"

namespace holdfast::core {

// One iterative search for the ranks closest to an ID. It sends nothing itself.
class Lookup {
 public:
  static constexpr size_t kResults = 8;
  static constexpr size_t kParallel = 3;  // Kademlia's alpha.
  // After this long another rank is asked instead. A late answer still counts.
  static constexpr Duration kPatience = std::chrono::milliseconds(250);
  // A rank that is cut off would otherwise try every contact, and outlast its caller's deadline.
  static constexpr Duration kLongest = std::chrono::seconds(1);
  static constexpr size_t kMaxAsked = 256;

  Lookup(const Layout& layout, KademliaId target) : layout_(&layout), target_(target) {}

  [[nodiscard]] KademliaId target() const { return target_; }
  // Adds a candidate that another rank has named. It is a result only once it has answered.
  void hear_of(Rank rank);
  void on_answer(Rank from);
  // The question or its answer may be lost, so the rank is asked once more.
  void on_link_lost(Rank rank);
  // Calls `ask` for each rank that should be asked now. Returns when to call again, or kNever if
  // the search is over.
  Time advance(Time now, absl::FunctionRef<bool(Rank)> is_up, absl::FunctionRef<void(Rank)> ask);
  [[nodiscard]] std::vector<Rank> results(absl::FunctionRef<bool(Rank)> is_up) const;
  // Whether a rank that was asked has not answered, so that the results may be incomplete.
  [[nodiscard]] bool met_silence() const;

 private:
  enum class State : uint8_t { kHeardOf, kAsked, kAnswered };
  struct Candidate {
    uint64_t distance = 0;
    Rank rank;
    State state = State::kHeardOf;
    Time overdue;
    // The answer may go on a connection that this end has dropped, and only its sender learns that.
    Time repeat_at;
    bool asked_again = false;
  };

  const Layout* layout_;
  KademliaId target_;
  size_t asked_ = 0;
  Time ends_ = kNever;
  std::vector<Candidate> candidates_;  // Closest first.
};

}  // namespace holdfast::core
