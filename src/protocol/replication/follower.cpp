#include "protocol/replication/follower.h"

namespace holdfast::core {
namespace {

// A value whose write is never ordered is dropped after this. The primary can send it again.
constexpr Duration kStagedLife = std::chrono::seconds(10);
// The time that the write has left is added, up to this, as a slower follower may need all of it.
constexpr Duration kLongestStaging = std::chrono::minutes(10);

bool are_of_one_term(const Entry& one, const Entry& other) {
  return one.generation == other.generation && one.ballot == other.ballot;
}

// Keeps the lesser of two reports of room, both now and once the tails have committed.
void lower_room(auto& report, const auto& other) {
  const uint64_t later =
      std::min(report.room_kib + report.freeing_kib, other.room_kib + other.freeing_kib);
  report.room_kib = std::min(report.room_kib, other.room_kib);
  report.freeing_kib = later - report.room_kib;
}

}  // namespace

void pass_on(const Services& services, Stage stage) {
  if (stage.onward.empty() || stage.onward.front().rank.value >= services.context.layout().size())
    return;
  const Member next = stage.onward.front();
  const Time deadline = stage.time_left.from(services.context.now);
  stage.onward.erase(stage.onward.begin());
  services.blocks.send(next, std::move(stage), 0, deadline);
}

Follower::Follower(const Services& services, Replica& replica, Term term, Member primary)
    : services_(services),
      replica_(replica),
      term_(term),
      primary_(primary),
      matched_(replica.committed()) {}

Follower::Follower(const Services& services, Replica& replica, Member primary,
                   const CopyStart& start)
    : Follower(services, replica, start.term, primary) {
  is_listed_ = follows_log_ = false;
  if (start.first != kWholeLog && !replica_.recent) replica_.recent.emplace();
  replica_.truncate_after(replica_.committed());
  learner_.emplace(services, replica, primary, start);
  on(start);
}

void Follower::on(const CopyStart& start) {
  if (follows_log_ || !start.follow_after) return learner_->on_page_lost();
  follows_log_ = true;
  matched_ = *start.follow_after;
  replica_.restart_after(matched_);
}

void Follower::on(Append&& append) {
  if (!follows_log_) return;
  const auto charge = [&](uint64_t bytes) {
    return services_.context.precedence.charge(bytes, services_.context.now,
                                               Precedence::Direction::kIn);
  };
  Duration rest = charge(0);
  if (services_.context.precedence.is_copying()) {
    for (const Entry& entry : append.entries) rest = charge(entry.value.size());
  }
  replica_.cuts.follow_hold(append.hold, services_.context.now);
  // That much is on every listed holder already, though not all that is committed: this one may
  // have been benched. A learner has no such past.
  if (const Sequence stable = append.committed - std::min(append.kept, append.committed);
      is_listed_) {
    matched_ = std::max(matched_, std::min(stable, replica_.last()));
    replica_.keep_after(stable);
  }
  std::optional<Append> chained;  // A copy, as take() moves the entries out.
  if (append.chain && !append.chain->onward.empty()) chained = append;
  const Lack lack = take(append);
  lacks_value_ = lack == Lack::kValue;

  // Tail agreement ends here. Only now is it known that the rest of an old tail was never
  // committed: the primary, a player, did not have it.
  if (matched_ >= append.inherited && replica_.last() > matched_) {
    services_.context.count("tail_truncated");
    replica_.truncate_after(matched_);
  }
  while (replica_.committed() < std::min(append.committed, matched_)) {
    if (learner_) learner_->on_commit(replica_.at(replica_.committed() + 1));
    replica_.commit_next();
  }
  if (learner_) learner_->give_up_if_over();
  // A write that its origin has given up may never get an entry.
  absl::erase_if(staged_, [&](const auto& each) { return replica_.records.is_stale(each.first); });
  const Room room = can_give_up() ? Room{UINT64_MAX, UINT64_MAX} : services_.room();
  const Appended own{.term = term_,
                     .copy = is_listed_ ? 0 : learner_->copy(),
                     .round = append.round,
                     .matched = matched_,
                     .lack = lack,
                     .room_kib = room.now >> 10,
                     .rest = rest,
                     .freeing_kib = (room.later - room.now) >> 10};
  if (!append.chain || lack != Lack::kNothing) {
    services_.context.send(primary_, own);
  } else if (chained) {
    continue_chain(std::move(*chained), own);
  } else {
    end_chain(append, own);
  }
}

// No call waits for a dial. An answer for this rank alone makes the primary ask the others itself.
void Follower::continue_chain(Append&& append, const Appended& own) {
  const Context& context = services_.context;
  Chain& chain = *append.chain;
  const Rank next = chain.onward.back();
  if (next.value >= context.layout().size() || !context.is_linked(next)) {
    return context.send(primary_, own);
  }
  chain.onward.pop_back();
  lower_room(chain, own);
  chain.rest = std::max(chain.rest, own.rest);
  services_.last_chain = {next, context.now, /*is_leaving=*/true, chain.is_reversed};
  context.send(next, std::move(append));
}

// A later round may have overtaken the chain, so this rank may have entries that the others lack.
void Follower::end_chain(const Append& append, Appended answer) {
  answer.matched = append.first + append.entries.size() - 1;
  lower_room(answer, *append.chain);
  answer.rest = std::max(answer.rest, append.chain->rest);
  answer.ends_chain = true;
  services_.last_chain = {primary_.rank, services_.context.now, /*is_leaving=*/true,
                          append.chain->is_reversed};
  services_.context.send(primary_, answer);
}

Lack Follower::take(Append& append) {
  // Entries behind a missing value are no gap: sending them again would only crowd out the value.
  if (append.first > matched_ + 1) return lacks_value_ ? Lack::kValue : Lack::kEntries;
  for (size_t index = matched_ + 1 - append.first; index < append.entries.size(); ++index) {
    Entry& entry = append.entries[index];
    const bool occupied = replica_.last() > matched_;
    if (!occupied || !are_of_one_term(replica_.at(matched_ + 1), entry)) {
      // A write that was refused leaves its staged value here too.
      auto staged = staged_.extract(entry.id);
      if (auto uploaded = entry.upload ? staged_.extract(*entry.upload) : decltype(staged){}) {
        staged = std::move(uploaded);
      }
      if (entry.effect == Effect::kStoreStaged) {
        if (!staged) staged = staged_before_.extract(entry.upload.value_or(entry.id));
        if (!staged) return Lack::kValue;
        entry.value = std::move(staged.mapped().value);
      }
      if (occupied) services_.context.count("tail_replaced");
      replica_.truncate_after(matched_);
      replica_.append(std::move(entry));
    }
    ++matched_;
  }
  if (matched_ >= append.inherited) staged_before_.clear();
  return Lack::kNothing;
}

// If the write was settled, or lost a race, while its value was on the way, no entry will come to
// claim it. An entry beyond `matched_` says nothing, as it may be replaced.
bool Follower::wants(const Stage& stage) const {
  for (Sequence place = replica_.committed() + 1; place <= std::min(matched_, replica_.last());
       ++place) {
    const Entry& entry = replica_.at(place);
    if (entry.id == stage.id || entry.upload == stage.id) return false;
  }
  return !staged_.contains(stage.id) && replica_.records.find(stage.id) == nullptr &&
         !replica_.records.is_stale(stage.id);
}

void Follower::on_too_late(const Stage& stage) {
  const StageResult result = wants(stage) ? StageResult::kTooLate : StageResult::kKept;
  services_.context.send(primary_, Staged{term_, stage.id, result});
}

void Follower::on(Stage&& stage) {
  if (stage.value.is_refused()) {
    services_.context.count("stage_refused");
    if (can_give_up()) return learner_->give_up();
    return services_.context.send(primary_, Staged{term_, stage.id, StageResult::kNoMemory});
  }
  lacks_value_ = false;
  services_.context.precedence.charge(stage.value.size(), services_.context.now,
                                      Precedence::Direction::kIn, /*is_block=*/true);
  if (wants(stage)) {
    const Time expires =
        services_.context.now + kStagedLife + std::min(stage.time_left.span, kLongestStaging);
    staged_[stage.id] = {std::move(stage.value), expires};
    next_expiry_ = std::min(next_expiry_, expires);
  }
  services_.context.send(primary_, Staged{term_, stage.id});
}

void Follower::keep_values_of(Follower& last) {
  if (last.primary_ != primary_) return;
  staged_before_ = std::move(last.staged_);
}

Time Follower::tick() {
  const Time now = services_.context.now;
  if (now >= next_expiry_) {
    absl::erase_if(staged_, [&](const auto& staged) { return staged.second.expires <= now; });
    next_expiry_ = staged_.empty() ? kNever : now + kStagedLife;
  }
  return learner_ ? std::min(next_expiry_, learner_->tick()) : next_expiry_;
}

}  // namespace holdfast::core
