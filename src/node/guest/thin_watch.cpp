#include "node/guest/thin_watch.h"

#include <algorithm>

#include "node/directory/directory.h"

namespace holdfast::core {
namespace {

constexpr Duration kThinReviewPeriod = kThinBeatPeriod / 2;
// A process that exits lets go of its name a moment after its connection.
constexpr Duration kTimeToFreeName = std::chrono::milliseconds(20);

// The first process of a rank has no entry, and so no nonce, until something happens to it.
bool is_process_of(const ThinState& state, const ThinBeat& beat) {
  return beat.incarnation == state.member.incarnation &&
         (state.nonce == 0 || state.nonce == beat.nonce);
}

bool is_later_than(const ThinState& state, const ThinBeat& beat) {
  return beat.incarnation > state.member.incarnation;
}

// A few, of different nodes, and others for each thin rank.
std::vector<Contact> hosts_elsewhere(const View& view, Rank thin) {
  constexpr size_t kHosts = 4;
  const Numbering& numbering = view.numbering();
  std::vector<Contact> hosts;
  for (uint32_t step = 0; step < numbering.storers() && hosts.size() < kHosts; ++step) {
    const Rank rank{(thin.value + step) % numbering.storers()};
    if (view.takes_roles(rank) &&
        (hosts.empty() || numbering.node_of(hosts.back().rank) != numbering.node_of(rank))) {
      hosts.push_back(contact_of(view, rank));
    }
  }
  return hosts;
}

}  // namespace

// Only the host that a rank is dealt to can admit its first process. Any other gets a new
// incarnation, once its predecessor is down or is known never to have opened.
std::optional<Incarnation> ThinWatch::incarnation_for(const View& view,
                                                      const ThinBeat& beat) const {
  const ThinState state = present_state(view, beat.rank);
  if (state.nonce == beat.nonce) return state.member.incarnation;
  if (view.restoring() || !view.is_up(self_)) return std::nullopt;
  if (state.is_down() || (!view.is_up(state.host) && !has_opened(view, beat.rank)))
    return state.member.incarnation.next();
  const auto known = processes_.find(beat.rank);
  const bool is_first = state.since == Epoch{} && state.host == self_ &&
                        (known == processes_.end() || known->second.beat.nonce == beat.nonce);
  return is_first ? std::optional(Incarnation{}) : std::nullopt;
}

ThinAnswer ThinWatch::on_beat(const View& view, const ThinBeat& beat, Time now) {
  using enum ThinAnswer::Verdict;
  ThinAnswer answer{.node = view.layout().site_of(self_.rank).node, .saving = save_state_of(view)};
  answer.saving.is_restoring = view.restoring();  // Also in a job that does not save itself.
  if (beat.numbering != view.numbering() || !view.numbering().is_thin(beat.rank)) {
    answer.verdict = kOtherNumbering;
    return answer;
  }
  const ThinState state = reported_state(view, beat.rank);
  ThinBeat named = beat;
  if (!named.incarnation) named.incarnation = incarnation_for(view, beat);
  if (named.incarnation && (is_process_of(state, named) || is_later_than(state, named))) {
    note(named, now);
    // Only once a view has it, or a rank that died with its host would pass for one yet to open.
    if (beat.incarnation || (is_process_of(state, named) && has_opened(view, beat.rank)))
      answer.verdict = kAdmitted;
    answer.incarnation = *named.incarnation;
    answer.has_left = is_process_of(state, named) && state.has_left;
    answer.is_same_host = processes_.at(beat.rank).is_same_host;
  } else if (beat.incarnation) {
    answer.verdict = kReplaced;
  }
  advise(view, named, answer);
  return answer;
}

void ThinWatch::note(const ThinBeat& beat, Time now) {
  Process& process = processes_[beat.rank];
  // A connection that the rank has left may be read after its new one.
  if (process.beat.nonce == beat.nonce && process.beat.turn > beat.turn) return;
  if (process.beat != beat || now - process.heard_at >= kThinSilence) due_ = now;
  const bool is_same_host =
      process.beat.nonce == beat.nonce ? process.is_same_host : marks_.is_held(beat.nonce);
  process = {.beat = beat, .heard_at = now, .is_same_host = is_same_host};
}

void ThinWatch::advise(const View& view, const ThinBeat& beat, ThinAnswer& answer) const {
  const ThinState state = reported_state(view, beat.rank);
  if (!beat.incarnation && state.host != self_ && view.is_up(state.host)) {
    answer.mates = {contact_of(view, state.host.rank)};
    answer.should_move = true;
    return;
  }
  const Numbering& numbering = view.numbering();
  // Only once its home has come back. One that it left for being slow would be left again.
  if (const Rank home = numbering.home_of(beat.rank);
      beat.incarnation && !beat.has_finished && home != self_.rank && view.takes_roles(home) &&
      state.host == self_ && view.state(home).since > state.since &&
      view.layout().node_of(home) == view.layout().node_of(self_.rank)) {
    answer.mates = {contact_of(view, home)};
    answer.should_move = true;
    return;
  }
  const uint32_t node = numbering.node_of(beat.rank);
  for (Rank rank = numbering.first_storer_of(node); rank < numbering.first_storer_of(node + 1);
       rank = rank.next()) {
    if (rank != self_.rank && view.takes_roles(rank))
      answer.mates.push_back(contact_of(view, rank));
  }
  // A suspended storer may run and serve, but cannot vouch for its thin ranks.
  if (answer.mates.empty() && view.state(self_.rank).standing == Standing::kSilent)
    answer.mates = hosts_elsewhere(view, beat.rank);
  answer.should_move = beat.incarnation && !answer.mates.empty() &&
                       (numbering.node_of(self_.rank) != node || !view.takes_roles(self_.rank));
}

void ThinWatch::on_parted(const ThinBeat& last, Time now, bool shows_exit) {
  const auto found = processes_.find(last.rank);
  if (found == processes_.end()) return;
  Process& process = found->second;
  if (process.beat.nonce != last.nonce || process.beat.turn != last.turn) return;
  if (std::exchange(process.is_connected, false)) process.has_hung_up = shows_exit;
  due_ = std::min(due_, now + kTimeToFreeName);
}

bool ThinWatch::hosts_working_ranks() const {
  return std::ranges::any_of(processes_, [&](const auto& entry) {
    const Process& process = entry.second;
    return !process.beat.has_finished &&
           (process.is_connected || reviewed_at_ - process.heard_at < kThinSilence);
  });
}

// The ranks that count as up, and that fall to this storer unless they are heard from: its own, and
// those with no host on each node of which it is the first storer that is up, or the next after.
std::vector<Rank> ThinWatch::unclaimed(const View& view) const {
  const Numbering& numbering = view.numbering();
  const uint32_t storers = numbering.storers();
  std::map<uint32_t, bool> leads{{numbering.node_of(self_.rank), false}};
  Rank storer = self_.rank;
  do {
    const uint32_t node = numbering.node_of(storer);
    if (storer == numbering.first_storer_of(node)) leads[node] = true;
    storer = {(storer.value + storers - 1) % storers};
  } while (!view.is_up(storer));

  std::vector<Rank> ranks;
  for (const auto& [node, is_led] : leads) {
    for (Rank rank = numbering.first_thin_of(node); rank < numbering.first_thin_of(node + 1);
         rank = rank.next()) {
      const ThinState state = present_state(view, rank);
      const bool is_own = state.host == self_ || (is_led && !view.is_up(state.host));
      if (is_own && !state.is_down()) ranks.push_back(rank);
    }
  }
  return ranks;
}

// Nothing if the view is about another process, or a later gateway has claimed this one.
std::optional<ThinState> ThinWatch::judge(const ThinState& state, bool is_known_to_be_open,
                                          Process& process, Time now) const {
  const ThinBeat& beat = process.beat;
  const bool is_current = is_process_of(state, beat);
  const bool is_heard = process.is_connected && now - process.heard_at < kThinSilence;
  if (is_current ? beat.turn < state.turn : !(is_heard && is_later_than(state, beat))) {
    return std::nullopt;
  }
  if (is_current && (state.has_exited || state.has_left)) return state;
  if (!process.is_connected && process.is_same_host && !process.has_exited) {
    process.has_exited = marks_.is_free(beat.nonce);
  }
  ThinState next{.member = {beat.rank, beat.incarnation.value_or(Incarnation{})},
                 .nonce = beat.nonce,
                 .host = self_,
                 .turn = beat.turn,
                 .finished = beat.has_finished,
                 .has_left = beat.has_left,
                 .has_exited = process.has_exited,
                 .since = state.since};
  if (process.has_exited) {
    next.standing = Standing::kDead;
  } else if (!is_heard) {
    if (state.host != self_) return std::nullopt;
    // On another host there is no name to ask. A reset may be a firewall's, so it has time to move.
    const Standing missing =
        process.has_hung_up && !process.is_same_host ? Standing::kDead : Standing::kSilent;
    next.standing = has_lasted(process.heard_at, kThinSilence, now) ? missing : state.standing;
  }
  // A healthy first start must get no entry. Its one report becomes a bit.
  const auto news_of = [](const ThinState& each) {
    return std::tie(each.member, each.host, each.standing, each.finished, each.has_left);
  };
  return is_known_to_be_open && news_of(next) == news_of(state) ? state : next;
}

std::vector<ThinState> ThinWatch::review(const View& view, Time now) {
  if (!view.numbering().has_thin_ranks()) return {};
  const bool is_new_view = std::exchange(reviewed_in_, view.epoch()) != view.epoch();
  if (!is_new_view && now < due_) return {};
  due_ = now + kThinReviewPeriod;
  // Silence during this storer's own pause proves nothing.
  const bool was_paused = now - std::exchange(reviewed_at_, now) > 2 * kThinReviewPeriod;
  const bool may_judge = view.is_up(self_) && !view.restoring() && !view.closing();
  if (was_paused || !may_judge) listening_since_ = now;
  if (!may_judge) return {};

  std::vector<ThinState> reports;
  std::vector<Rank> judged;
  for (auto& [rank, process] : processes_) {
    const ThinState state = reported_state(view, rank);
    const std::optional<ThinState> next = judge(state, has_opened(view, rank), process, now);
    if (next) judged.push_back(rank);
    if (next && *next != state) reports.push_back(*next);
  }
  const auto earlier = std::exchange(missed_, {});
  for (const Rank rank : unclaimed(view)) {
    if (std::ranges::binary_search(judged, rank)) continue;
    ThinState state = reported_state(view, rank);
    // The wait for a claim begins when the host goes down.
    const Epoch began_in = std::max(state.since, view.state(state.host.rank).since);
    const auto known = earlier.find(rank);
    const bool goes_on = known != earlier.end() && known->second.first == began_in;
    const Time since = goes_on ? known->second.second : now;
    missed_[rank] = {began_in, since};
    if (!has_lasted(since, has_opened(view, rank) ? kThinSilence : time_to_open_, now)) continue;
    state.standing = Standing::kSilent;
    reports.push_back(state);
  }
  return reports;
}

}  // namespace holdfast::core
