#pragma once

#include <optional>

#include "protocol/replication/services.h"

namespace holdfast::core {

// A holder's search for the newest lineup, before it leads in a term. Each vote also ends the
// voter's part in earlier terms, so that no earlier leader can go on afterwards.
class Election {
 public:
  Election(const Services& services, const Vote& own);

  void on(Member from, const Vote& vote);
  [[nodiscard]] bool is_complete() const;
  [[nodiscard]] bool has_voted(Member who) const { return contains(voted_, who); }
  [[nodiscard]] const Lineup& newest() const { return newest_; }
  // Where the user has accepted old values, any voter may be stale, each to another extent. So only
  // the player with the most of the log stays listed, beside those that are gone.
  [[nodiscard]] Members players_by_users_word() const;
  Time tick();

 private:
  void ask(const Members& members) const;

  const Services& services_;
  Term term_;
  Lineup newest_;
  Members voted_;
  std::vector<Sequence> committed_;  // One for each of those.
  Time began_;
  Time ask_at_;
  uint32_t asks_ = 0;
};

}  // namespace holdfast::core
