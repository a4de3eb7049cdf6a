// A guest that is a thin rank: how it joins, shows that it runs, and ends. See guest/thin_watch.h.
#include <fmt/format.h>

#include "node/guest/guest.h"
#include "node/guest/kept_results.h"
#include "node/guest/thin_watch.h"
#include "node/runtime/local_socket.h"
#include "wire/codec.h"

namespace holdfast::core {
namespace {

constexpr Duration kBeatWhileAwaiting = 50ms;
constexpr Duration kTurnOfMates = 1500ms;
constexpr Duration kRecordInterval = 2s;
constexpr Duration kLongestLateEcho = 500ms;
constexpr Duration kRestBeforeSearch = 10ms;

// A storer's thin ranks beat together, so that it wakes once for several. Storers take turns, or
// the calls of that moment would wait for the whole node's beats.
Duration time_to_next_beat(Time now, Rank gateway) {
  const Duration phase = kThinBeatPeriod * (uint64_t{gateway.value} * 618 % 1000) / 1000;
  return kThinBeatPeriod - (now.time_since_epoch() + phase) % kThinBeatPeriod;
}

}  // namespace

// A leave ends once a view has it. Without one the rank still goes, and then counts as crashed.
void Guest::submit_as_thin(CallId id, Op op) {
  Thin& thin = *thin_;
  if (op == Op::kJoin) {
    if (!held_name_) held_name_ = mark_locally(local_name_of(mark_));
    thin.join = id;
    thin.beats = true;
  } else {
    thin.endings.push_back(id);
    thin.beat.has_finished = true;
  }
  if (op == Op::kLeave && !std::exchange(thin.beat.has_left, true)) {
    thin.leaves_at = reactor_.now() + kPromisedBound;
  }
  if (job_ended_) return end_thin_calls();
  thin.awaiting_for = kBeatWhileAwaiting;
  beat_after({});
}

void Guest::end_thin_calls() {
  Thin& thin = *thin_;
  if (const auto join = std::exchange(thin.join, {})) calls.complete(*join, {Status::kClosed});
  const Value saving = thin.beat.has_left ? Value() : encode_value(thin.end);
  for (const CallId id : std::exchange(thin.endings, {})) calls.complete(id, {.value = saving});
  thin.leaves_at = kNever;
}

void Guest::beat_after(Duration delay) {
  thin_->beat_at = reactor_.now() + delay;
  beat_.set(thin_->beat_at);
}

void Guest::beat() {
  Thin& thin = *thin_;
  const Time now = reactor_.now();
  if (now >= thin.leaves_at) end_thin_calls();
  if (job_ended_) return;
  // An answer that came during this process's own pause may be unread.
  if (now > thin.beat_at + kReviewInterval) thin.asked_at = kNever;
  const bool awaits_view = thin.join || thin.leaves_at != kNever;
  thin.awaiting_for = std::min(thin.awaiting_for * 5 / 4, kThinBeatPeriod);
  beat_after(awaits_view ? thin.awaiting_for
                         : time_to_next_beat(now, gateway_ ? gateway_->peer().rank : Rank{}));
  // With calls under way, watch_gateway judges better.
  if (gateway_ && pending_.empty() && thin.asked_at != kNever) {
    const Duration silence = now - std::max(thin.asked_at, gateway_->last_heard());
    if (silence >= kThinPatience) return lose_gateway();
    if (silence >= kGuestSilence) doubt_gateway();
  }
  if (!gateway_) {
    if (!search_) search();
    return;
  }
  thin.asked_at = std::min(thin.asked_at, now);
  gateway_->send(thin.beat);
}

void Guest::on_thin_gateway_changed() {
  if (!beats()) return;
  doubt_.cancel();
  thin_->scout.reset();
  thin_->asked_at = thin_->tries_mates_until = kNever;
  if (gateway_) ++thin_->beat.turn;
  beat_after(gateway_ ? Duration{} : kRestBeforeSearch);
}

// The storers of its own node get one turn before the contacts on record.
JobRecord Guest::take_places_to_search() {
  JobRecord places = job_;
  if (thin_) thin_->reads_record_at = reactor_.now() + kRecordInterval;
  if (!beats()) return places;
  for (const Contact& contact : thin_->contacts) {
    const auto is_it = [&](const Contact& each) { return each.address == contact.address; };
    if (std::ranges::none_of(job_.contacts, is_it)) places.contacts.push_back(contact);
  }
  thin_->tries_mates_until = thin_->mates.empty() ? kNever : reactor_.now() + kTurnOfMates;
  if (!thin_->mates.empty()) places.contacts = std::exchange(thin_->mates, {});
  return places;
}

// The gateway may have died before it could say how the job ended.
void Guest::note_end_on_record(const RecordNews& news) {
  if (!news.job || !news.job->has_finished(job_.secret)) return;
  ThinEnd& end = thin_->end;
  end.cause = ThinEnd::Cause::kClosed;
  if (news.job->secret == job_.secret && news.job->saving) {
    end.saving = *news.job->saving;
  } else if (news.job->has_saved(job_.secret)) {
    end.saving = {};
  }
}

// A node's thin ranks search together, and the record seldom has news.
bool Guest::is_time_to_read_record() {
  if (!thin_ || search_->all_refused()) return true;
  if (reactor_.now() < thin_->reads_record_at) return false;
  thin_->reads_record_at = reactor_.now() + kRecordInterval;
  return true;
}

void Guest::doubt_gateway() {
  if (!gateway_ || thin_->scout || reactor_.now() < gateway_->last_heard() + kLateEcho) return;
  JobRecord others = other_ranks();
  for (Contact& contact : others.contacts) contact.up = contact.up && thin_->mates.empty();
  std::ranges::copy(thin_->mates, std::back_inserter(others.contacts));
  thin_->scout.emplace(reactor_, std::move(others), gateway_->peer().rank);
}

void Guest::trust_gateway() {
  doubt_.cancel();
  const Duration next = thin_->scout ? 2 * thin_->late_after : thin_->late_after * 15 / 16;
  thin_->late_after = std::clamp(next, kLateEcho, kLongestLateEcho);
  thin_->scout.reset();
}

void Guest::follow_mate_scout() {
  ConnectionPtr mate = thin_->scout && !has_end_notice_ ? thin_->scout->take() : nullptr;
  if (!mate) return;
  lose_gateway();
  use(std::move(mate));
}

void Guest::on_thin_answer(ThinAnswer&& answer) {
  using enum ThinAnswer::Verdict;
  Thin& thin = *thin_;
  thin.asked_at = kNever;
  trust_gateway();
  thin.end.saving = std::move(answer.saving);
  thin.mates = std::move(answer.mates);
  if (!answer.contacts.empty()) thin.contacts = std::move(answer.contacts);
  // The gateway may yet answer the calls that it has. Only it can say what became of a write.
  if (answer.verdict == kJobEnded) {
    thin.end.cause = ThinEnd::Cause::kClosed;
    return end_thin_calls();
  }
  if (answer.verdict == kReplaced) {
    thin.end.cause = ThinEnd::Cause::kReplaced;
    job_ended_ = true;
    for (const CallId id : pending_ids()) {
      if (!may_have_happened(id)) give_up(id);
    }
    return end_thin_calls();
  }
  if (answer.should_move) is_asked_to_move_ = true;
  if (answer.has_left) end_thin_calls();
  if (thin.join && thin.end.saving.is_restoring && thin.on_restoring) thin.on_restoring();
  if (!thin.join || answer.verdict == kNotYet) return;

  const CallId join = *std::exchange(thin.join, {});
  const auto refuse = [&](const std::string& why) {
    calls.complete(join, {.status = Status::kInvalid, .value = Value::copy_of(why)});
  };
  if (answer.verdict == kOtherNumbering) {
    return refuse(
        "the job's storers have another HOLDFAST_STORERS, HOLDFAST_RANKS_PER_NODE or size than "
        "this rank; give all ranks the same");
  }
  thin.beat.incarnation = answer.incarnation;
  if (answer.incarnation == Incarnation{} && !answer.is_same_host && answer.node != node_) {
    return refuse(fmt::format(
        "this rank runs on {:?}, but its storers on {:?}; HOLDFAST_STORERS needs {} consecutive "
        "ranks on each node, as with `srun -m block`",
        node_, answer.node, thin.beat.numbering.per_node));
  }
  const Member self{thin.beat.rank, answer.incarnation};
  life_ = life_of_thin(self);
  calls.complete(join, {.value = encode_value(self)});
}

}  // namespace holdfast::core
