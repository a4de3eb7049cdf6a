#include "peer/call_gate.h"

namespace holdfast::core {
namespace {

// The messages of a call, without its key and value.
constexpr uint64_t kCallBytes = 256;
// Receivers pace these writes, but not against each other: more at once would share this rank's
// port, and all be late. One moves while the other is being committed.
constexpr uint32_t kMostPulledWrites = 2;
// An answer up to this many times the usual size is welcome, which spares most a second request.
constexpr uint64_t kAnswerTolerance = 4;
constexpr uint64_t kAnswersRemembered = 8;

void blend(uint64_t& mean, uint64_t sample) {
  mean = (mean * (kAnswersRemembered - 1) + sample) / kAnswersRemembered;
}

}  // namespace

// A write's bytes cross the network once for each copy.
uint64_t CallGate::weight_of(const Demand& demand) const {
  if (demand.is_write) {
    return kCallBytes +
           uint64_t{demand.key_bytes + demand.value_bytes} * context_.layout().copies();
  }
  return kCallBytes + demand.key_bytes +
         std::max<uint64_t>(small_answer_bytes_, demand.value_bytes);
}

Account CallGate::account_of(const Demand& demand) const {
  const std::optional<Member> primary = context_.view->primary(demand.range);
  if (!primary || !context_.view->serves(demand.range)) return kUnserved;
  const bool is_large = demand.is_write && demand.value_bytes >= kLargeValueBytes;
  const bool is_direct = primary->rank == context_.self.rank || (is_large && demand.detours == 0);
  const Rank next = is_direct ? primary->rank : router_.next_hop(primary->rank, demand.detours);
  const Account account = account_for(next, next != primary->rank, weight_of(demand));
  return is_large && weight_of(demand) > wallet_.allowance(account) / 2 ? kPulled : account;
}

bool CallGate::has_time(const Demand& demand) const {
  const double pulling = demand.value_bytes >= kLargeValueBytes ? pull_time_ : 0;
  const Duration needs =
      kWayBack + 2 * round_trip_ + Duration(static_cast<int64_t>(2 * pulling * demand.value_bytes));
  return demand.must_try || can_finish(needs, demand.began, demand.deadline, context_.now);
}

std::optional<CallGate::Permit> CallGate::request(const Demand& demand) {
  if (const Account account = account_of(demand); !lines_.contains(account)) {
    if (const auto given = permit(account, demand)) return given;
  }
  enqueue(demand);
  return std::nullopt;
}

void CallGate::enqueue(const Demand& demand) {
  const Account account = account_of(demand);
  lines_[account].emplace(std::pair(demand.deadline, demand.number), demand);
  places_[demand.number] = account;
  due_at_ = std::min(due_at_, demand.deadline);
  if (account.second < kCreditKinds) wallet_.note_waiting(account, 1, weight_of(demand));
}

void CallGate::withdraw(const Demand& demand) {
  const auto place = places_.extract(demand.number);
  if (!place) return;
  const Account account = place.mapped();
  lines_.at(account).erase(std::pair(demand.deadline, demand.number));
  if (account.second < kCreditKinds) wallet_.note_waiting(account, -1, 0);
}

void CallGate::on_view() {
  std::vector<Demand> moved;
  for (const auto& [account, line] : lines_) {
    for (const auto& [place, demand] : line) {
      if (account_of(demand) != account) moved.push_back(demand);
    }
  }
  for (const Demand& demand : moved) {
    withdraw(demand);
    enqueue(demand);
  }
}

std::optional<CallGate::Permit> CallGate::permit_pull(const Demand& demand) {
  if (pulled_writes_ >= kMostPulledWrites) return std::nullopt;
  const Time start_at =
      last_pull_ + pull_gap_ * std::min(demand.value_bytes, late_bytes_) / late_bytes_;
  if (context_.now < start_at) {
    due_at_ = std::min(due_at_, start_at);
    return std::nullopt;
  }
  ++pulled_writes_;
  last_pull_ = context_.now;
  return Permit{.pulled_bytes = demand.value_bytes, .given = context_.now};
}

std::optional<CallGate::Permit> CallGate::permit(Account account, const Demand& demand) {
  if (account == kUnserved) return std::nullopt;
  if (account == kPulled) return permit_pull(demand);
  const std::optional<Wallet::Debit> debit = wallet_.take(account, weight_of(demand));
  if (!debit) return std::nullopt;
  ++calls_out_;
  if (demand.is_write) return Permit{*debit, demand.value_bytes, 0, context_.now};
  // These parts add up to only a few allowances, however many reads are out.
  const uint64_t credit =
      std::max(std::min<uint64_t>(kAnswerTolerance * debit->bytes, kLargeValueBytes - 1),
               wallet_.allowance(account) / 2 / calls_out_);
  return Permit{*debit, static_cast<uint32_t>(std::min<uint64_t>(credit, kMaxValueBytes)), 0,
                context_.now};
}

void CallGate::note_answer(Permit& permit) {
  if (permit.debit.bytes > 0) round_trip_ += (context_.now - permit.given - round_trip_) / 8;
  abandon(permit);
}

// With many ranks on a port, even one block from each can be too many for any to finish. So a rank
// whose block was too late spaces its next ones out, by a random gap that keeps it apart from the
// others. A block that is in time narrows the gap, and a quick one all but closes it.
void CallGate::on_written(Permit& permit, bool in_time) {
  if (permit.pulled_bytes > 0) {
    const Duration took = context_.now - permit.given;
    const double time = static_cast<double>(took.count()) / permit.pulled_bytes;
    if (in_time) {
      pull_time_ = std::min((pull_time_ + time) / 2, 2 * time);
      pull_gap_ =
          pull_gap_ * std::min(2 * took, kCallDeadline * 7 / 8).count() / kCallDeadline.count();
    } else {
      const Duration least = std::min(std::max(pull_gap_, took), 2 * kCallDeadline);
      pull_gap_ = least + least * (context_.random() % 1024) / 512;
      pull_time_ = std::max(pull_time_, time);
      late_bytes_ = permit.pulled_bytes;
    }
  }
  note_answer(permit);
}

void CallGate::on_read(Permit& permit, size_t answer_bytes) {
  const bool large = answer_bytes >= kLargeValueBytes;
  blend(small_answer_bytes_, large ? 0 : answer_bytes);
  note_answer(permit);
}

void CallGate::on_heard(Permit& permit) { note_answer(permit); }

void CallGate::abandon(Permit& permit) {
  if (std::exchange(permit.pulled_bytes, 0) > 0) --pulled_writes_;
  if (permit.debit.bytes > 0) --calls_out_;
  wallet_.repay(permit.debit);
}

Time CallGate::tick(Time expired, Caller& caller) {
  due_at_ = kNever;
  for (auto& [account, line] : lines_) serve(account, line, expired, caller);
  std::erase_if(lines_, [](const auto& entry) { return entry.second.empty(); });
  return due_at_;
}

void CallGate::serve(Account account, Line& line, Time expired, Caller& caller) {
  while (!line.empty()) {
    const Demand demand = line.begin()->second;
    if (demand.deadline <= expired) {
      withdraw(demand);
      caller.on_waited_out(demand.number);
    } else if (account != kUnserved && !has_time(demand)) {
      withdraw(demand);
      caller.on_too_late(demand.number);
    } else if (const auto given = permit(account, demand)) {
      withdraw(demand);
      caller.on_admitted(demand.number, *given);
    } else {
      due_at_ = std::min(due_at_, demand.deadline - (expired - context_.now));
      return;
    }
  }
}

}  // namespace holdfast::core
