#include "node/guest/guest_writes.h"

#include "node/guest/kept_results.h"

namespace holdfast::core {
namespace {

constexpr size_t kMaxDoubts = size_t{1} << 18;
constexpr size_t kOldTicketsAtOnce = 256;

}  // namespace

Call settle_call(const Authorship& author, const std::string& key) {
  return {.op = Op::kSettle,
          .key = key,
          .author = Authorship{.id = author.id, .granted_in = author.granted_in}};
}

void GuestWrites::take(const WriteIdGrant& grant) {
  drop_grant();
  next_ = grant.first;
  granted_in_ = grant.granted_in;
}

void GuestWrites::drop_grant() {
  next_.reset();
  open_.clear();
}

Authorship GuestWrites::name_next() {
  const WriteId id = next_.value_or(WriteId{});
  open_.insert(id);
  const Authorship author{id, open_.begin()->number, granted_in_};
  has_had_many_ |= id.number >= author.released + kFewResults;
  next_ = {id.origin, id.number + 1};
  // The last number is the gateway's; see KeptResults.
  if ((next_->number + 1) % WriteIdGrant::kWrites == 0) drop_grant();
  return author;
}

std::optional<GuestHeard> GuestWrites::release(const WriteId& id) {
  open_.erase(id);
  if (!next_ || !open_.empty() || !std::exchange(has_had_many_, false)) return std::nullopt;
  return GuestHeard{*next_};
}

uint64_t GuestWrites::doubt(const Authorship& author, std::string key) {
  if (open_.contains(author.id)) drop_grant();
  doubts_[++last_ticket_] = {author, std::move(key)};
  return last_ticket_;
}

std::optional<Call> GuestWrites::settlement(uint64_t ticket) const {
  const auto found = doubts_.find(ticket);
  if (found == doubts_.end()) return std::nullopt;
  return settle_call(found->second.author, found->second.key);
}

std::vector<uint64_t> GuestWrites::take_old_tickets() {
  if (doubts_.size() <= kMaxDoubts || old_tickets_out_ > 0) return {};
  const auto kept = doubts_.upper_bound(last_ticket_ - kMaxDoubts);
  auto next = doubts_.lower_bound(next_old_ticket_);
  if (next == kept) next = doubts_.begin();
  std::vector<uint64_t> tickets;
  for (; next != kept && tickets.size() < kOldTicketsAtOnce; ++next) tickets.push_back(next->first);
  next_old_ticket_ = tickets.back() + 1;
  old_tickets_out_ = tickets.size();
  return tickets;
}

void GuestWrites::give_back_old_ticket(uint64_t ticket, bool is_settled) {
  --old_tickets_out_;
  if (is_settled) doubts_.erase(ticket);
}

bool GuestWrites::has_room_for_doubt() const { return doubts_.size() < 2 * kMaxDoubts; }

}  // namespace holdfast::core
