#include "peer/credits.h"

namespace holdfast::core {
namespace {

// What a node's ranks together may send unasked: 10 ms of a port of 100 Mbit/s.
constexpr uint64_t kNodeUnscheduledBytes = uint64_t{128} << 10;
// Several grants are on their way at once, so the port does not idle between them.
constexpr uint64_t kGrantsPerAllowance = 4;
constexpr int kCrossings = 2;

Lane lane_for(uint8_t kind) { return (kind & kHeavyKind) != 0 ? Lane::kBulk : Lane::kSmall; }

}  // namespace

Wallet::Wallet(const Context& context)
    : context_(context), start_(kNodeUnscheduledBytes / context.ranks_per_node()) {}

uint64_t Wallet::allowance(Account account) const {
  const auto found = balances_.find(account);
  const bool is_known = found != balances_.end() && found->second.last.allowance > 0;
  return is_known ? found->second.last.allowance : start_;
}

std::optional<Wallet::Debit> Wallet::take(Account account, uint64_t bytes) {
  Balance& balance = balances_[account];
  Debit debit{account, static_cast<uint32_t>(bytes)};
  const bool is_fresh = context_.now < balance.heard + kHalfLife;
  uint64_t& unscheduled = unscheduled_.at(account.second & kHeavyKind);
  if (balance.calls > 0) {
    --balance.calls;
  } else if (!is_fresh || balance.out + bytes > balance.last.share) {
    if (balance.out > 0 || context_.now < balance.ask_again_at || unscheduled + bytes > start_) {
      return std::nullopt;
    }
    unscheduled += bytes;
    debit.is_unscheduled = true;
  }
  balance.out += bytes;
  return debit;
}

void Wallet::repay(Debit& debit) {
  const uint32_t bytes = std::exchange(debit.bytes, 0);
  if (bytes == 0) return;
  balances_[debit.account].out -= bytes;
  if (debit.is_unscheduled) unscheduled_.at(debit.account.second & kHeavyKind) -= bytes;
}

void Wallet::note_waiting(Account account, int64_t calls, uint64_t bytes_each) {
  Ask& waiting = balances_[account].waiting;
  waiting.kind = account.second;
  waiting.calls += calls;
  if (calls <= 0) return;
  waiting.bytes_each = bytes_each;
  active_.insert(account);
}

void Wallet::on(Rank from, const Grant& grant) {
  if (grant.allowance == 0 || grant.kind >= kCreditKinds) return;
  const Account account{from, grant.kind};
  Balance& balance = balances_[account];
  balance.last = grant;
  balance.heard = context_.now;
  if (grant.calls == 0) return;
  balance.calls = grant.calls;
  balance.waiting.kind = grant.kind;
  balance.owes_ask = true;
  active_.insert(account);
}

void Wallet::on_view(const ViewNews& news) {
  for (const Rank rank : news.up) on_link_lost(rank);
}

void Wallet::on_link_lost(Rank peer) {
  for (auto entry = balances_.lower_bound({peer, 0});
       entry != balances_.end() && entry->first.first == peer; ++entry) {
    Time& ask_again_at = entry->second.ask_again_at;
    ask_again_at = std::min(ask_again_at, context_.now + kSetbackPause);
  }
}

Time Wallet::tick(absl::FunctionRef<void(Rank, const Ask&)> send) {
  Time next = kNever;
  for (auto account = active_.begin(); account != active_.end();) {
    Balance& balance = balances_.at(*account);
    const bool waits = balance.waiting.calls > 0;
    balance.calls = 0;
    if (std::exchange(balance.owes_ask, false) || (waits && context_.now >= balance.ask_again_at)) {
      send(account->first, balance.waiting);
      balance.ask_again_at = waits ? context_.now + kResendBackstop : Time::min();
    }
    if (waits) next = std::min(next, balance.ask_again_at);
    account = waits ? std::next(account) : active_.erase(account);
  }
  return next;
}

Grantor::Grantor(const Context& context)
    : context_(context),
      windows_{Window(context.ranks_per_node(), kCrossings, context.lateness, context.now),
               Window(context.ranks_per_node(), kCrossings, context.lateness, context.now)} {}

Grantor::Sender& Grantor::hear(Account account) {
  const auto [entry, is_new] = senders_.try_emplace(account);
  if (is_new) ++sender_counts_.at(account.second);
  entry->second.heard = context_.now;
  return entry->second;
}

Window::Ticket Grantor::take(Account account, uint64_t bytes, Window::Destination destination) {
  const bool is_heavy = lane_for(account.second) == Lane::kBulk;
  return window_of(account.second)
      .take(is_heavy ? Window::Cost{.bulk = bytes} : Window::Cost{bytes}, destination,
            context_.now);
}

void Grantor::on_request(Rank from, const Request& request) {
  const ReturnPath& path = request.path;
  const bool is_pulled = path.weight == 0 && request.value.large();
  if (path.weight == 0 && !is_pulled) return;
  const Account account = account_for(from, request.target != context_.self.rank,
                                      is_pulled ? kHeavyWeight : path.weight);
  hear(account);
  const auto [entry, is_new] = services_.try_emplace(Name(path.origin, path.number));
  if (!is_new) return;
  entry->second = {account,
                   is_pulled ? Window::kNoTicket : take(account, path.weight, account.second),
                   is_pulled ? request.value.size() * context_.layout().copies() : 0, context_.now};
}

Grant Grantor::grant_for(uint8_t kind) {
  const uint64_t allowance = window_of(kind).size();
  return {kind, 0, allowance / std::max(sender_counts_.at(kind), 1U), allowance};
}

Grant Grantor::on_reply(const ReturnPath& path) {
  auto node = services_.extract(Name(path.origin, path.number));
  if (!node) return {};
  Service& service = node.mapped();
  Window& window = window_of(service.account.second);
  window.on_answer(service.ticket, context_.now);
  if (service.pulled_bytes > 0) {
    window.on_carried(service.pulled_bytes, context_.now - service.began, context_.now);
  }
  return grant_for(service.account.second);
}

void Grantor::on(Rank from, const Ask& ask) {
  if (ask.kind >= kCreditKinds) return;
  const Account account{from, ask.kind};
  Sender& sender = hear(account);
  window_of(ask.kind).on_answer(sender.reserved, context_.now);
  sender.waiting = ask;
  if (ask.calls > 0 && !std::exchange(sender.is_in_line, true)) {
    // In the order of arrival, all ranks would grant to the same sender at the same moment.
    auto& line = lines_.at(ask.kind);
    line.push_back(account);
    std::swap(line.back(), line[context_.random() % line.size()]);
  }
}

void Grantor::on_view() {
  for (auto& [name, service] : services_) window_of(service.account.second).abandon(service.ticket);
  services_.clear();
}

// Some requests are never answered, and some senders never use their grants.
void Grantor::sweep() {
  sweep_at_ = context_.now + kHalfLife / 4;
  absl::erase_if(services_, [&](auto& entry) {
    Service& service = entry.second;
    if (context_.now < service.began + kCallDeadline) return false;
    window_of(service.account.second).abandon(service.ticket);
    return true;
  });
  absl::erase_if(senders_, [&](auto& entry) {
    auto& [account, sender] = entry;
    if (sender.is_in_line || context_.now < sender.heard + kHalfLife) return false;
    window_of(account.second).abandon(sender.reserved);
    --sender_counts_.at(account.second);
    return true;
  });
}

Time Grantor::tick(absl::FunctionRef<void(Rank, const Grant&)> send) {
  if (context_.now >= sweep_at_) sweep();
  Time next = kNever;
  for (uint8_t kind = 0; kind < kCreditKinds; ++kind) {
    Window& window = window_of(kind);
    window.review(context_.now);
    auto& line = lines_.at(kind);
    for (; !line.empty(); line.pop_front()) {
      Sender& sender = senders_.at(line.front());
      const uint64_t each = std::max<uint64_t>(sender.waiting.bytes_each, 1);
      const uint64_t calls = std::min<uint64_t>(
          sender.waiting.calls, std::max<uint64_t>(window.size() / kGrantsPerAllowance / each, 1));
      if (calls > 0) {
        if (kind < kForwardedKind && window.is_stuck(kind)) {
          next = std::min(next, sweep_at_);
          break;
        }
        if (const Time room_at = window.room_at(lane_for(kind), calls * each);
            room_at > context_.now) {
          next = std::min({next, room_at, window.review(context_.now)});
          break;
        }
        Grant grant = grant_for(kind);
        grant.calls = calls;
        window.abandon(sender.reserved);
        sender.reserved = take(line.front(), calls * each, kCreditKinds);
        sender.heard = context_.now;
        send(line.front().first, grant);
      }
      sender.is_in_line = false;
    }
  }
  return next;
}

}  // namespace holdfast::core
