#pragma once

#include <absl/container/btree_set.h>
#include <absl/container/flat_hash_map.h>

#include <array>
#include <functional>
#include <memory>

#include "base/shrink.h"
#include "node/runtime/call_shares.h"
#include "node/runtime/late_outcomes.h"
#include "protocol/flow/deadlines.h"
#include "wire/answer_part.h"
#include "wire/call.h"

namespace holdfast::core {

// The outcome of a call that was given up: a write may have happened, and anything else is `rest`.
inline Outcome given_up(Op op, Status rest) {
  return {.status = is_write(op) ? Status::kUnknown : rest};
}

// How much longer than other calls this one may take.
inline Duration own_timeout(const Call& call) {
  const bool has_own = call.op == Op::kWait || call.op == Op::kClose || call.op == Op::kRestore;
  return (has_own ? call.timeout : Duration{}) +
         (is_patient(call.retry_for) ? call.retry_for : Duration{});
}

// The calls that have begun and not yet ended, what they are charged, and who is to hear of each.
class PendingCalls {
 public:
  using Done = std::function<void(size_t index, Outcome&&)>;

  // Calls that were started together.
  struct Group {
    Done done;
    const void* owner = nullptr;
    const void* guest = nullptr;  // If they are not this process's own.
    size_t charged_calls = 0;
    uint64_t charged_bytes = 0;
    CallId last_added = 0;
    bool is_machines = false;  // Its `done` is part of the machine, and no caller's.
    std::function<void()> on_timeout_foreseen;                // As in Host, but called only once.
    std::function<void(const AnswerPart&)> on_part_foreseen;  // As in Host.
  };

  // Small calls and large ones have an account each, so that none waits for a block's turn.
  enum Account : uint8_t { kSmall, kLarge, kAccounts };
  static constexpr Account account_of(size_t charge) {
    return charge >= kLargeValueBytes ? kLarge : kSmall;
  }
  [[nodiscard]] uint64_t charged(Account account) const { return accounts_[account]; }

  // Comes before a call is copied. Its charge is refunded when it ends.
  void charge(Group& group, size_t charge) {
    accounts_[account_of(charge)] += charge;
    group.charged_bytes += charge;
    group.charged_calls += charge > 0 ? 1 : 0;
  }
  void refund(Group& group, size_t charge) {
    accounts_[account_of(charge)] -= charge;
    group.charged_bytes -= charge;
    group.charged_calls -= charge > 0 ? 1 : 0;
  }

  // Whether a method, or a caller's `done`, is under way. If not, another thread may give calls up.
  [[nodiscard]] bool is_busy() const { return busy_ > 0; }

  CallId add(Op op, std::shared_ptr<Group> group, size_t index = 0, size_t charge = 0,
             Time overdue = kNever) {
    const Busy busy(*this);
    const void* owner = group->owner;
    const void* guest = group->guest;
    group->last_added = last_id_ + 1;
    shrink_if_sparse(calls_);
    calls_.emplace(++last_id_, Entry{std::move(group), index, charge, overdue, op});
    if (op == Op::kWait) waits_.emplace(owner, last_id_);
    if (op != Op::kWait) shares_.add(guest);
    return last_id_;
  }

  // Whether the call's process has far fewer under way than the others that this one serves.
  [[nodiscard]] bool has_small_share(CallId id) const {
    if (!shares_.has_guests()) return false;
    const auto found = calls_.find(id);
    return found != calls_.end() && found->second.group &&
           shares_.is_small(found->second.group->guest);
  }

  // Does nothing for a call that has ended.
  void complete(CallId id, Outcome&& outcome) {
    const auto node = calls_.extract(id);
    if (!node) return;
    const Entry& entry = node.mapped();
    entry.group ? tell(id, entry, std::move(outcome)) : late_.keep(id, std::move(outcome));
  }

  void foresee_timeout(CallId id) {
    const auto found = calls_.find(id);
    if (found == calls_.end() || !found->second.group) return;
    if (const auto tell = std::exchange(found->second.group->on_timeout_foreseen, nullptr)) tell();
  }

  void foresee_part(CallId id, const AnswerPart& part) {
    const auto found = calls_.find(id);
    if (found == calls_.end() || !found->second.group) return;
    if (const auto& tell = found->second.group->on_part_foreseen) tell(part);
  }

  // For a caller that leaves without the lock, which this needs none of.
  [[nodiscard]] Outcome deserted(Op op, CallId id) const {
    return has_ticket(op) ? Outcome{.status = Status::kUnknown, .ticket = late_.ticket_of(id)}
                          : given_up(op, Status::kUnavailable);
  }
  // The outcome that such a caller has missed. A write that was only given up has none yet.
  void keep_for_settle(Op op, CallId id, Outcome&& outcome) {
    if (has_ticket(op) && !calls_.contains(id)) late_.keep(id, std::move(outcome));
  }

  // The answer to a settle of a write that was given up here. Otherwise the machine is to answer,
  // and `settle` has its ticket.
  std::optional<Outcome> settle_given_up(Call& settle) const {
    const std::optional<CallId> id = late_.call_of(settle.argument);
    if (!id) return std::nullopt;
    if (calls_.contains(*id)) return Outcome{.status = Status::kUnknown, .ticket = settle.argument};
    Outcome outcome = late_.outcome_of(*id);
    if (outcome.status != Status::kUnknown) return outcome;
    settle.argument = outcome.ticket;
    return std::nullopt;
  }

  [[nodiscard]] std::vector<CallId> waits_of(const void* owner) {
    const Busy busy(*this);
    std::vector<CallId> ids;
    for (auto wait = waits_.lower_bound({owner, 0}); wait != waits_.end() && wait->first == owner;
         ++wait) {
      ids.push_back(wait->second);
    }
    return ids;
  }

  // Takes time in proportion to all calls.
  [[nodiscard]] std::vector<CallId> calls_of(const void* owner) {
    const Busy busy(*this);
    std::vector<CallId> ids;
    for (const auto& [id, entry] : calls_) {
      if (entry.group && entry.group->owner == owner) ids.push_back(id);
    }
    return ids;
  }

  // Ends the calls of `group`, or all calls if it is null. Neither of these two allocates.
  void give_up(const Group* group, Status status) {
    give_up_if(status,
               [&](const Entry& entry) { return group == nullptr || entry.group.get() == group; });
  }
  void give_up_overdue(Time now) {
    give_up_if(Status::kUnavailable, [&](const Entry& entry) { return entry.overdue <= now; });
  }

 private:
  struct Busy {
    explicit Busy(PendingCalls& calls, bool counts = true) : calls(calls), step(counts ? 1 : 0) {
      calls.busy_ += step;
    }
    Busy(const Busy&) = delete;
    ~Busy() { calls.busy_ -= step; }

    PendingCalls& calls;
    int step;
  };

  struct Entry {
    std::shared_ptr<Group> group;  // Null for a write that was given up.
    size_t index;
    size_t charge;
    Time overdue;
    Op op;
  };

  static bool has_ticket(Op op) { return op >= Op::kPut && op <= Op::kAdd; }

  void tell(CallId id, const Entry& entry, Outcome&& outcome) {
    if (entry.op == Op::kWait) waits_.erase({entry.group->owner, id});
    if (entry.op != Op::kWait) shares_.remove(entry.group->guest);
    refund(*entry.group, entry.charge);
    const Busy busy(*this, !entry.group->is_machines);
    entry.group->done(entry.index, std::move(outcome));
  }

  // Erasing leaves the other entries in place, and no `done` adds a call.
  template <class Chooses>
  void give_up_if(Status status, const Chooses& chooses) {
    for (auto next = calls_.begin(); next != calls_.end();) {
      auto& [id, entry] = *next++;
      if (!entry.group || !chooses(entry)) continue;
      if (has_ticket(entry.op)) {
        const Entry told = std::exchange(entry, {});
        tell(id, told, deserted(told.op, id));
      } else {
        complete(id, given_up(entry.op, status));
      }
    }
  }

  int busy_ = 0;
  CallId last_id_ = 0;
  absl::flat_hash_map<CallId, Entry> calls_;
  absl::btree_set<std::pair<const void*, CallId>> waits_;  // By owner.
  std::array<uint64_t, kAccounts> accounts_{};
  CallShares shares_;
  LateOutcomes late_;
};

}  // namespace holdfast::core
