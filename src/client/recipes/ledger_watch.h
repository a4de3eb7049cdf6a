#pragma once

#include "client/recipes/ledger_pages.h"

namespace holdfast::core {

// Decides which pages an idle process watches, so that each page has only a few watchers.
//
// Idle processes compete for the seats of a knock-out tournament, eight for each seat. One that
// loses watches a part of the ledger, which is the larger the further it got, and waits for the
// seat that it lost. The winners of the last round watch all pages, and so does a lone process.
// The ledger's end is passed down through the seats, so that no key is awaited by all.
//
// Seats only save work: no claim depends on one. An object serves one call of Ledger::claim.
class LedgerWatch {
 public:
  // `handle` tells this process's seats from those of others, also in a later call.
  LedgerWatch(Client& client, LedgerPages& pages, uint64_t losses, uint64_t handle);

  // Renews the seats that it has, and takes all that it can. Returns any news of the end.
  std::optional<LedgerSeat> advance();
  // Those of `all` that it is to watch now. There may be none.
  [[nodiscard]] PageSpan part(PageSpan all) const;
  [[nodiscard]] bool has_won() const { return held_ == seats_.size(); }
  // Waits until the deadline, or until there is a reason to call advance. For a winner, one is
  // that the ledger has grown beyond `extent`.
  void wait(Time deadline, const LedgerPages::Extent& extent);
  // A page on which another has found a task, since this was last asked. There may be more nearby.
  std::optional<uint64_t> take_lead() { return std::exchange(new_lead_, std::nullopt); }
  // Hands its seats on, with the page on which it found a task, or the news of the end. If that
  // fails, they expire.
  void leave(const LedgerSeat& news);

 private:
  using Seat = LedgerSeat;

  [[nodiscard]] bool is_free(const Seat& seat) const;
  [[nodiscard]] bool take(SharedRecord<Seat>& seat);
  void renew();

  Client& client_;
  LedgerPages& pages_;
  const Seat mine_;
  const uint64_t number_;         // Picks its seats and its parts.
  std::vector<uint64_t> widths_;  // How many processes may hold no seat, one, two and so on.
  std::vector<SharedRecord<Seat>> seats_;  // One for each round.
  size_t held_ = 0;                        // It has so many of them, from the first on.
  std::optional<uint64_t> last_lead_;
  std::optional<uint64_t> new_lead_;
  Time renew_at_;
  Time expires_at_ = kNever;  // Of the first seat that it lacks, unless that changes.
  SharedRecord<LedgerPages::Header> end_;
};

}  // namespace holdfast::core
