#include "protocol/replication/pipeline.h"

#include "protocol/storage/board.h"

namespace holdfast::core {
namespace {

using std::chrono::milliseconds;

constexpr size_t kAppendBytes = size_t{256} << 10;
// While a round is out, work gathers for the next one, unless there is this much of it.
constexpr Sequence kEntriesWorthOwnRound = 256;
// Each follower of a chain has the whole message before it passes any on.
constexpr size_t kMostChainedBytes = size_t{4} << 10;
static_assert(kMostChainedBytes < kAppendBytes);
// Followers learn of a commit with the next round. An idle range tells them after this.
constexpr Duration kAnnounceDelay = milliseconds(250);

}  // namespace

Pipeline::Pipeline(const Services& services, const Replica& replica, Term term,
                   const Mandate& mandate)
    : services_(services),
      replica_(replica),
      term_(term),
      is_deputy_(term.ballot > 0 &&
                 services.context.view->primary(term.range) != services.context.self),
      inherited_(replica.last()),
      shipped_(replica.committed()),
      announced_(replica.stable()),
      bench_(services, *this, term, mandate) {
  const View& view = *services.context.view;
  for (const Member holder : view.range(term.range).list()) {
    if (holder == services.context.self || !view.is_up(holder)) continue;
    links_.push_back({.member = holder, .sent = announced_, .matched = announced_});
  }
  if (is_deputy_) ++services.context.stats.takeovers;
  chain_policy_ = ChainPolicy(links_.size());
  round_wanted_ =
      term.generation != view.range(term.range).born || replica.last() > 0 || mandate.lineup;
}

void Pipeline::post_skipped() const {
  services_.post_benched(term_, [&](Member who) {
    const Link* link = find(who);
    return link != nullptr && link->is_skipped;
  });
}

void Pipeline::skip(Member member) {
  ++services_.context.stats.benches;
  link_to(member)->is_skipped = true;
  post_skipped();
}

// Walks must visit it again before any lineup has it.
void Pipeline::stop_skipping(Member member) {
  Link& link = *link_to(member);
  if (!std::exchange(link.is_skipped, false)) return;
  post_skipped();
  link.awaited_since = services_.context.now;
  ship(link);
}

bool Pipeline::is_level(Member member) const {
  const Link* link = find(member);
  return link != nullptr && link->round > 0 &&
         link->matched >= std::max(inherited_, replica_.committed());
}

bool Pipeline::prepare_promotion() {
  if (!services_.context.view->has_ballots(term_.range)) return true;
  if (!bench_.is_calm()) {
    forgo_promotion();
    bench_.recall_all();
    return false;
  }
  if (final_round_ == 0) final_round_ = want_round();
  return std::ranges::all_of(
      links_, [&](const Link& link) { return link.copy != 0 || link.round >= final_round_; });
}

void Pipeline::add_learner(Member member, uint32_t copy) {
  const Sequence start = replica_.committed();
  links_.push_back({.member = member,
                    .copy = copy,
                    .sent = start,
                    .matched = start,
                    .room = {UINT64_MAX, UINT64_MAX}});
  links_.back().awaited_since = services_.context.now;
  begin_round();
}

// A learner that is listed could carry on without any of the members that walks visit.
void Pipeline::keep_learners() {
  keeps_learners_ = true;
  if (Board* board = services_.context.host.own_board()) board->withdraw(term_.range);
}

void Pipeline::remove_learner(Member member) {
  std::erase_if(links_, [&](const Link& link) { return link.member == member; });
}

const Pipeline::Link* Pipeline::find(Member member) const {
  const auto link = std::ranges::find(links_, member, &Link::member);
  return link == links_.end() ? nullptr : &*link;
}

uint64_t Pipeline::want_round() {
  round_wanted_ = true;
  return round_ + 1;
}

uint64_t Pipeline::hurry_round() {
  round_hurried_ = true;
  return want_round();
}

uint64_t Pipeline::want_read_round() {
  chain_policy_.on_calls(1, services_.context.now);
  return want_round();
}

uint64_t Pipeline::confirmed() const {
  uint64_t least = round_;
  for (const Link& link : playing()) least = std::min(least, link.round);
  return least;
}

Sequence Pipeline::matched() const {
  if (!lineups().has_any_in_force()) return replica_.committed();
  Sequence least = replica_.last();
  for (const Link& link : playing()) least = std::min(least, link.matched);
  return least;
}

Sequence Pipeline::matched_by_list() const {
  Sequence least = replica_.last();
  for (const Link& link : links_) least = std::min(least, link.matched);
  return least;
}

Room Pipeline::room() const {
  Room least = services_.room();
  for (const Link& link : playing()) {
    least = {std::min(least.now, link.room.now), std::min(least.later, link.room.later)};
  }
  return least;
}

Duration Pipeline::rest() const {
  Duration longest{};
  for (const Link& link : playing()) longest = std::max(longest, link.rest);
  return longest;
}

Time Pipeline::waits_only_for(Member learner) const {
  const Link* late = find(learner);
  const bool is_last = late != nullptr && std::ranges::all_of(playing(), [&](const Link& link) {
                         return link.copy != 0 || link.round > late->round;
                       });
  return is_last && late->round < round_ ? late->awaited_since : kNever;
}

void Pipeline::use_room(uint64_t bytes) {
  for (Link& link : links_) {
    link.room.now -= std::min(link.room.now, bytes);
    link.room.later -= std::min(link.room.later, bytes);
  }
}

void Pipeline::on(Member from, const Appended& appended) {
  Link* link = link_to(from);
  if (link == nullptr || link->copy != appended.copy) return;
  if (link->is_skipped && !appended.ends_chain) return on_skipped_answer(*link, appended);
  const auto before = std::pair(confirmed(), matched());
  if (appended.ends_chain) {
    // An earlier chain may have passed other followers.
    if (appended.round != chained_round_) return;
    on_chain_answer(appended);
  } else {
    const bool is_first = link->round < round_ && appended.round == round_;
    const bool broke_chain = is_first && awaits_chain_ && link->is_chained;
    on_answer(*link, appended);
    if (broke_chain) {
      ask_each();
    } else if (is_first) {
      time_direct_answer(from);
    }
    if (appended.lack == Lack::kEntries && appended.round > link->rewound) rewind(*link);
    if (link->sent < shipped_ && link->matched >= link->sent) ship(*link);
  }
  if (appended.lack == Lack::kNothing && before != std::pair(confirmed(), matched())) {
    chaser_.on_progress();
  }
}

void Pipeline::on_chain_answer(const Appended& appended) {
  // A chain that has waited for a benched follower says nothing of the others.
  const auto is_benched = [](const Link& each) { return each.is_chained && each.is_skipped; };
  if (std::ranges::none_of(links_, is_benched)) time_chain();
  if (appended.round == round_) awaits_chain_ = false;
  // A learner that was added since has not seen it, and a direct answer has newer figures.
  for (Link& each : links_) {
    if (each.is_chained && each.round < appended.round) on_answer(each, appended);
  }
}

void Pipeline::on_answer(Link& link, const Appended& appended) {
  if (appended.round > link.round) link.awaited_since = services_.context.now;
  link.round = std::max(link.round, appended.round);
  // A follower may have committed more than this primary knows to be, but never holds more.
  link.matched = std::max(link.matched, std::min(appended.matched, replica_.last()));
  link.room = {appended.room_kib << 10, (appended.room_kib + appended.freeing_kib) << 10};
  link.rest = appended.rest;
  link.lacks_value = appended.lack == Lack::kValue;
}

void Pipeline::on_skipped_answer(Link& link, const Appended& appended) {
  on_answer(link, appended);
  if (appended.lack != Lack::kNothing) link.sent = link.matched;
  const bool is_far_behind = appended.lack == Lack::kEntries || link.is_far_behind;
  if (appended.lack != Lack::kValue) bench_.on_answer(link.member, !is_far_behind);
}

void Pipeline::time_direct_answer(Member from) {
  const Context& context = services_.context;
  const Duration took = context.now - round_began_;
  services_.congestion.note(took, context.now);
  chain_policy_.on_direct_answer(took, /*is_first=*/!round_answered_, context.now);
  if (!std::exchange(round_answered_, true)) {
    services_.congestion.note_quickest(took, context.now);
    context.precedence.on_quickest_answer(took, context.lateness, context.now);
    first_answer_took_ = took;
    return;
  }
  services_.congestion.note_further(took, context.now);
  if (is_far_later(took, first_answer_took_)) services_.membership.on_held_up(from, took);
}

// One follower may have caused all of a chain's delay. Only a prompt chain says anything about this
// rank's own link: that it has no standing queue.
void Pipeline::time_chain() {
  const Context& context = services_.context;
  const Duration took = context.now - chain_began_;
  const Duration round_trip = chain_policy_.on_chain_returned(took);
  services_.congestion.note(round_trip, context.now);
  services_.congestion.note_further(round_trip, context.now);
  if (is_far_later(took, context.least_round_trip)) {
    for (const Link& link : playing()) {
      services_.membership.on_held_up(link.member, took / std::ssize(links_));
    }
  }
  if (took > ChainPolicy::kPrompt) return;
  const Duration mean = 2 * took / (std::ssize(links_) + 1);
  services_.congestion.note_quickest(mean, context.now);
  if (!context.precedence.is_copying()) {
    context.precedence.on_quickest_answer(mean, context.lateness, context.now);
  }
}

void Pipeline::on_value_restaged(Member from) {
  Link* link = link_to(from);
  if (link == nullptr || !link->lacks_value) return;
  link->is_skipped ? ship(*link) : rewind(*link);
}

void Pipeline::on_link_lost(Member peer) {
  if (Link* link = link_to(peer); link != nullptr && owes(*link)) {
    chaser_.on_link_lost();
  }
}

void Pipeline::rewind(Link& link) {
  services_.context.count("log_resent");
  link.sent = link.matched;
  link.rewound = round_;
  begin_round();
}

bool Pipeline::owes(const Link& link) const {
  return !link.is_skipped && (link.round < round_ || link.matched < link.sent);
}

Time Pipeline::flush() {
  bench_.review_lineup();
  const Time round_at = begin_due_round();
  return std::min(round_at, bench_.tick());
}

Time Pipeline::begin_due_round() {
  const Time now = services_.context.now;
  if (announce_at_ == kNever && announced_ < replica_.stable()) {
    announce_at_ = now + kAnnounceDelay;
  }
  const Sequence unshipped = replica_.last() - std::min(replica_.last(), shipped_);
  if (unshipped >= kEntriesWorthOwnRound || round_hurried_) {
    begin_round();
  } else if ((round_wanted_ || unshipped > 0 || now >= announce_at_) && confirmed() == round_) {
    const bool as_chain = suits_chain();
    if (const Time until = as_chain ? await_company_until() : now; until > now) return until;
    begin_round(as_chain);
  }

  const Time chase_at = chaser_.poll(*this);
  return chase_at == kNever ? announce_at_ : chase_at;
}

// One message must do for all followers. A rank that is copying needs the time of each follower's
// own answer, to tell whether calls should yield.
bool Pipeline::suits_chain() const {
  const Context& context = services_.context;
  const auto has_all = [&](const Link& link) { return link.copy == 0 && link.matched == shipped_; };
  if (direct_round_wanted_ || std::ranges::distance(playing()) < 2 ||
      !chain_policy_.allows(context.now, context.least_round_trip) ||
      context.precedence.is_copying() || !std::ranges::all_of(playing(), has_all)) {
    return false;
  }
  size_t bytes = 0;
  for (Sequence sequence = shipped_ + 1; sequence <= replica_.last(); ++sequence) {
    bytes += bytes_of(replica_.at(sequence));
  }
  return bytes <= kMostChainedBytes;
}

void Pipeline::begin_round(bool as_chain) {
  stop_awaiting_chain();
  round_began_ = services_.context.now;
  ++round_;
  round_answered_ = false;
  round_wanted_ = direct_round_wanted_ = round_hurried_ = false;
  chain_policy_.on_calls(replica_.last() - shipped_, round_began_);
  shipped_ = replica_.last();
  announced_ = replica_.stable();
  announce_at_ = kNever;
  for (Link& link : links_) {
    if (link.round + 1 == round_) link.awaited_since = round_began_;
    if (!as_chain && !link.is_skipped) ship(link);
  }
  if (as_chain) ship_chain();
}

// What goes directly may overtake the chain, so it must bring the chain's entries too.
void Pipeline::stop_awaiting_chain() {
  if (!std::exchange(awaits_chain_, false)) return;
  for (Link& link : links_) {
    if (link.is_chained) link.sent = link.matched;
  }
}

void Pipeline::ask_each() {
  services_.context.count("chain_given_up");
  stop_awaiting_chain();
  chain_policy_.on_chain_failed(services_.context.now);
  round_began_ = services_.context.now;
  for (Link& link : links_) {
    if (owes(link)) ship(link);
  }
}

void Pipeline::ask_each_early() {
  ask_each();
  chain_policy_.forgive_lone_failure(services_.context.now);
}

// The newest round, with the entries after `sent` that fit one message. It advances `sent`.
Append Pipeline::next_append(Sequence& sent, uint64_t confirmed_round) const {
  Append append{term_, round_, replica_.committed(), inherited_, sent + 1};
  append.hold = replica_.cuts.hold_left(services_.context.now);
  append.kept = replica_.committed() - replica_.stable();
  if (confirmed_round < lineups().first_round()) append.lineup = lineups().newest();
  append.is_final = final_round_ != 0;
  append.entries.reserve(std::min(shipped_ - std::min(shipped_, sent), Sequence{256}));
  for (size_t bytes = 0; sent < shipped_ && bytes < kAppendBytes;) {
    Entry& entry = append.entries.emplace_back(replica_.at(++sent));
    if (entry.effect == Effect::kStoreStaged) entry.value = {};
    bytes += bytes_of(entry);
  }
  if (!append.entries.empty() && services_.context.view->range(term_.range).roster.exists()) {
    append.writers_epoch = services_.replier.epoch();
  }
  return append;
}

// What a follower has missed on the bench goes in one message at a time, as it may be much.
void Pipeline::ship(Link& link) {
  link.sent = std::max(link.sent, link.matched);
  do {
    services_.context.send(link.member, next_append(link.sent, link.round));
  } while (link.sent < shipped_ && link.sent >= replica_.committed());
  link.is_far_behind = link.sent < shipped_;
}

// By rising rank from this one, round the end, or by falling. The first is last, as in Chain.
absl::InlinedVector<Rank, 4> Pipeline::route(bool is_reversed) const {
  absl::InlinedVector<Rank, 4> ranks;
  for (const Link& link : playing()) ranks.push_back(link.member.rank);
  const uint32_t self = services_.context.self.rank.value;
  std::ranges::sort(ranks, {}, [&](Rank rank) { return rank.value - self; });
  if (is_reversed) std::ranges::reverse(ranks);
  return ranks;
}

bool Pipeline::shares_route_with(const LastChain& last) const {
  return route(last.is_reversed).back() == last.sent_to;
}

// Where chains are slow, one that has passed this rank is likely to be followed by another within
// its own time. Waiting for that lets the two share their packets.
Time Pipeline::await_company_until() const {
  const LastChain& last = services_.last_chain;
  const Time until = last.sent_at + chain_policy_.patience();
  const bool waits = !last.is_leaving && services_.context.now < until && shares_route_with(last);
  return waits ? until : Time::min();
}

// It goes with a chain that is leaving this rank. Otherwise it runs against the last one, and so
// carries TCP's acknowledgements of that.
void Pipeline::ship_chain() {
  const Context& context = services_.context;
  LastChain& last = services_.last_chain;
  if (last.is_leaving && shares_route_with(last)) {
    context.count("chain_shared_packets");
  } else {
    last = {.is_reversed = !last.is_reversed};
  }
  Chain chain{.primary = context.self,
              .epoch = context.view->epoch(),
              .onward = route(last.is_reversed),
              .room_kib = UINT64_MAX,
              .is_reversed = last.is_reversed};
  for (Link& link : links_) {
    link.is_chained = !link.is_skipped;
    if (link.is_chained) link.sent = shipped_;
  }
  const Rank first = chain.onward.back();
  chain.onward.pop_back();
  Sequence sent = playing().front().matched;
  Append append = next_append(sent, confirmed());
  append.chain = std::move(chain);
  context.send(first, std::move(append));
  awaits_chain_ = true;
  chained_round_ = round_;
  chain_began_ = context.now;
}

}  // namespace holdfast::core
