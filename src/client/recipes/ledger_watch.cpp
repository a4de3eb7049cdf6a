#include "client/recipes/ledger_watch.h"

#include <algorithm>
#include <array>
#include <tuple>

namespace holdfast::core {
namespace {

constexpr std::array<uint64_t, 4> kSeatsByRound{2048, 256, 32, 4};
constexpr uint64_t kWatchersPerPart = kSeatsByRound.back();
// Nobody knows how many guests there are, so they play every round.
constexpr uint64_t kAssumedGuests = 8 * kSeatsByRound.front();
// A view tells when a rank has stopped. Expiry is for guests, and for calls that ended in an error.
constexpr Duration kSeatRenewal = seconds(2);
constexpr Duration kSeatExpiry = 2 * kSeatRenewal;

}  // namespace

LedgerWatch::LedgerWatch(Client& client, LedgerPages& pages, uint64_t losses, uint64_t handle)
    : client_(client),
      pages_(pages),
      mine_{handle, client.self()},
      number_(mine_.holder.is_rank ? mine_.holder.member.rank.value : handle / 2),
      widths_{mine_.holder.is_rank ? client.crew()->all_ranks() : kAssumedGuests},
      renew_at_(client.now() + kSeatRenewal),
      end_(pages.end(losses)) {
  for (const uint64_t width : kSeatsByRound) {
    if (width >= widths_.front()) continue;
    widths_.push_back(width);
    seats_.emplace_back(client, pages.seat_key(losses, width, number_ % width));
  }
}

bool LedgerWatch::is_free(const Seat& seat) const {
  return seat.handle == 0 || seat.handle == mine_.handle || client_.now() >= expires_at_ ||
         client_.crew()->has_stopped(seat.holder);
}

// The lead stays, for the others who waited and have yet to read it.
bool LedgerWatch::take(SharedRecord<Seat>& seat) {
  return seat.replace({mine_.handle, mine_.holder, false, seat->lead});
}

void LedgerWatch::renew() {
  renew_at_ = client_.now() + kSeatRenewal;
  for (size_t round = 0; round < held_; ++round) {
    if (take(seats_[round])) continue;
    while (--held_ > round) std::ignore = seats_[held_].replace({});
    expires_at_ = kNever;
  }
}

std::optional<LedgerSeat> LedgerWatch::advance() {
  const Seat over{.is_over = true};
  if (client_.now() >= renew_at_) renew();
  while (!has_won()) {
    SharedRecord<Seat>& seat = seats_[held_];
    const Version before = seat.version();
    if (seat.read().is_over) return *seat;
    if (seat->failed_end && pages_.still_holds(*seat->failed_end)) return *seat;
    if (seat->lead && seat->lead != last_lead_) new_lead_ = last_lead_ = seat->lead;
    if (seat.version() != before || expires_at_ == kNever) {
      expires_at_ = client_.now() + kSeatExpiry;
    }
    if (!is_free(*seat)) return std::nullopt;
    const bool is_new = seat.version() == 0;
    if (is_new) pages_.check_not_erased();  // An erasure ends no wait, but takes the seats.
    if (!take(seat)) continue;
    ++held_;
    expires_at_ = kNever;
    if (is_new && pages_.erase_if_retired(seat.key(), client_.random())) return over;
  }
  return pages_.is_over(end_) ? std::optional(over) : std::nullopt;
}

PageSpan LedgerWatch::part(PageSpan all) const {
  const uint64_t parts = std::max<uint64_t>(widths_[held_] / kWatchersPerPart, 1);
  const uint64_t part = number_ % parts;
  const uint64_t count = all.end - all.begin;
  return {all.begin + count * part / parts, all.begin + count * (part + 1) / parts};
}

void LedgerWatch::wait(Time deadline, const LedgerPages::Extent& extent) {
  std::vector next{has_won() ? Client::Watch{end_.key(), end_.version()}
                             : Client::Watch{seats_[held_].key(), seats_[held_].version()}};
  if (has_won() && pages_.grows()) next.push_back({pages_.extent_key(), extent.version});
  client_.await(next, std::min({deadline, expires_at_, held_ > 0 ? renew_at_ : kNever}),
                [&] { return !has_won() && is_free(*seats_[held_]); });
}

void LedgerWatch::leave(const Seat& news) {
  try {
    while (held_ > 0) std::ignore = seats_[--held_].replace(news);
  } catch (const CallFailed& failed) {
    if (failed.is_interruption) throw;
    held_ = 0;  // The caller may hold a claim by now, which an error would lose.
  }
}

}  // namespace holdfast::core
