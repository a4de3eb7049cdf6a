#include "replication/pipeline.h"

namespace holdfast::core {
namespace {

using std::chrono::milliseconds;

constexpr size_t kAppendBytes = size_t{256} << 10;
// While a round is out, work gathers for the next one, unless there is this much of it.
constexpr Sequence kEntriesWorthOwnRound = 256;
// Followers learn of a commit with the next round. An idle range tells them after this.
constexpr Duration kAnnounceDelay = milliseconds(250);

}  // namespace

Pipeline::Pipeline(const Services& services, const Replica& replica, Term term)
    : services_(services),
      replica_(replica),
      term_(term),
      inherited_(replica.last()),
      shipped_(replica.committed()),
      announced_(replica.committed()) {
  const View& view = *services.context.view;
  for (const Member holder : view.range(term.range).holders) {
    if (holder == services.context.self || !view.is_up(holder)) continue;
    links_.push_back({.member = holder, .sent = shipped_, .matched = shipped_});
  }
  if (services.context.settings.reads == ReadMode::kLeased) lease_.emplace();
  round_wanted_ = term.generation != view.range(term.range).born;
}

void Pipeline::add_learner(Member member, uint32_t copy) {
  const Sequence start = replica_.committed();
  links_.push_back(
      {.member = member, .copy = copy, .sent = start, .matched = start, .room = UINT64_MAX});
  links_.back().awaited_since = services_.context.now;
  begin_round();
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

uint64_t Pipeline::want_read_round() {
  if (!lease_ || lease_->wants_renewal(services_.context.now)) round_wanted_ = true;
  return round_ + 1;
}

uint64_t Pipeline::readable_round() {
  if (!lease_) return confirmed();
  lease_->on_confirmed(confirmed());
  if (lease_->holds(services_.context.now)) return round_ + 1;
  round_wanted_ = true;
  return confirmed();
}

uint64_t Pipeline::confirmed() const {
  uint64_t least = round_;
  for (const Link& link : links_) least = std::min(least, link.round);
  return least;
}

Sequence Pipeline::matched() const {
  Sequence least = replica_.last();
  for (const Link& link : links_) least = std::min(least, link.matched);
  return least;
}

uint64_t Pipeline::room() const {
  uint64_t least = services_.room();
  for (const Link& link : links_) least = std::min(least, link.room);
  return least;
}

Duration Pipeline::rest() const {
  Duration longest{};
  for (const Link& link : links_) longest = std::max(longest, link.rest);
  return longest;
}

Time Pipeline::waits_only_for(Member learner) const {
  const Link* late = find(learner);
  const bool is_last = late != nullptr && std::ranges::all_of(links_, [&](const Link& link) {
                         return link.copy != 0 || link.round > late->round;
                       });
  return is_last && late->round < round_ ? late->awaited_since : kNever;
}

void Pipeline::use_room(uint64_t bytes) {
  for (Link& link : links_) link.room -= std::min(link.room, bytes);
}

void Pipeline::on(Member from, const Appended& appended) {
  Link* link = link_to(from);
  if (link == nullptr || link->copy != appended.copy) return;
  const auto before = std::pair(confirmed(), matched());
  if (const Context& context = services_.context;
      link->round < round_ && appended.round == round_) {
    services_.congestion.note(context.now - round_began_, context.now);
    if (!std::exchange(round_answered_, true)) {
      services_.congestion.note_quickest(context.now - round_began_, context.now);
      context.precedence.on_quickest_answer(context.now - round_began_, context.lateness,
                                            context.now);
    }
  }
  if (appended.round > link->round) link->awaited_since = services_.context.now;
  link->round = std::max(link->round, appended.round);
  // A follower may have committed more than this primary knows to be, but never holds more.
  link->matched = std::max(link->matched, std::min(appended.matched, replica_.last()));
  link->room = appended.room_kib << 10;
  link->rest = appended.rest;
  link->lacks_value = appended.lack == Lack::kValue;
  if (appended.lack == Lack::kEntries && appended.round > link->rewound) rewind(*link);
  if (appended.lack == Lack::kNothing && before != std::pair(confirmed(), matched())) {
    chaser_.on_progress();
  }
}

void Pipeline::on_value_restaged(Member from) {
  Link* link = link_to(from);
  if (link != nullptr && link->lacks_value) {
    rewind(*link);
  }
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
  return link.round < round_ || link.matched < link.sent;
}

Time Pipeline::flush() {
  const Time now = services_.context.now;
  if (announce_at_ == kNever && announced_ < replica_.committed()) {
    announce_at_ = now + kAnnounceDelay;
  }
  const Sequence unshipped = replica_.last() - std::min(replica_.last(), shipped_);
  if (unshipped >= kEntriesWorthOwnRound ||
      ((round_wanted_ || unshipped > 0 || now >= announce_at_) && confirmed() == round_)) {
    begin_round();
  }

  const Time chase_at = chaser_.poll(*this);
  return chase_at == kNever ? announce_at_ : chase_at;
}

void Pipeline::begin_round() {
  round_began_ = services_.context.now;
  if (lease_) {
    lease_->on_confirmed(confirmed());
    lease_->on_round_begun(round_ + 1, round_began_);
  }
  ++round_;
  round_answered_ = false;
  round_wanted_ = false;
  shipped_ = replica_.last();
  announced_ = replica_.committed();
  announce_at_ = kNever;
  for (Link& link : links_) {
    if (link.round + 1 == round_) link.awaited_since = round_began_;
    ship(link);
  }
}

void Pipeline::ship(Link& link) {
  link.sent = std::max(link.sent, link.matched);
  do {
    Append append{term_, round_, replica_.committed(), inherited_, link.sent + 1};
    append.leases = lease_.has_value();
    append.entries.reserve(std::min(shipped_ - std::min(shipped_, link.sent), Sequence{256}));
    for (size_t bytes = 0; link.sent < shipped_ && bytes < kAppendBytes;) {
      Entry& entry = append.entries.emplace_back(replica_.at(++link.sent));
      if (entry.effect == Effect::kStoreStaged) entry.value = {};
      bytes += bytes_of(entry);
    }
    services_.context.send(link.member, std::move(append));
  } while (link.sent < shipped_);
}

}  // namespace holdfast::core
