#include "protocol/coding/gathers.h"

namespace holdfast::core {
namespace {

constexpr Duration kGatherTrimPeriod = milliseconds(10);

}  // namespace

std::shared_ptr<const Gather> Gathers::begin(const Head& head, Gather::Purpose purpose,
                                             Time deadline, bool is_hot) {
  const Time now = parts_.context.now;
  auto known = waiting_.extract(head.name);
  if (!known) known = kept_.extract(head.name);
  const bool waits = purpose != Gather::Purpose::kReader && !wanted_.contains(head.name) &&
                     (!known || known.mapped().gather->state() != Gather::State::kWhole);
  Entries& entries = waits ? waiting_ : wanted_;
  entries.insert(std::move(known));
  Entry& entry = entries[head.name];
  entry.first_deadline = entry.gather ? kNever : deadline;
  if (!entry.gather) {
    entry.gather = std::make_shared<Gather>(parts_, keeper_, doubted_, head);
    entry.began = now;
  }
  if (waits && entry.place == 0) {
    places_[entry.place = line_.draw_id()] = head.name;
    line_.join(entry.place, *this, {entry.began, head.size, destination_of(head)});
  } else if (!waits && line_.is_waiting(entry.place)) {
    leave_line(entry);
  }
  entry.is_hot = entry.is_hot || is_hot;
  entry.is_for_others = entry.is_for_others || purpose == Gather::Purpose::kPrimary;
  entry.gather->want(purpose, deadline);
  parts_.has_news = true;
  return entry.gather;
}

bool Gathers::has(StripeName name) const {
  const auto kept = kept_.find(name);
  return kept != kept_.end() ? kept->second.gather->state() == Gather::State::kWhole
                             : wanted_.contains(name) || waiting_.contains(name);
}

void Gathers::forget(StripeName name) { kept_.erase(name); }

void Gathers::on_denied(Member from, FragmentName name) {
  const auto found = wanted_.find(name.stripe);
  if (found != wanted_.end()) found->second.gather->on_denied(from, name.row);
}

// A block that a reader is slow to pull from here is kept for that reader's next try.
bool Gathers::is_worth_keeping(Entry& entry) const {
  const Time now = parts_.context.now;
  const Gather& gather = *entry.gather;
  if (gather.state() != Gather::State::kWhole) return now < entry.used + kResumeWithin;
  if (gather.block().is_refused() || !entry.is_for_others) return false;
  if (entry.is_hot) return now < entry.used + kHotBlockLife;
  if (gather.block().is_shared() && now < entry.began + kHotBlockLife) entry.used = now;
  return now == entry.used ||
         (entry.used >= entry.began + kHoldUp && now < entry.used + kResumeWithin);
}

void Gathers::trim() {
  const Time now = parts_.context.now;
  trim_at_ = now + kGatherTrimPeriod;
  std::erase_if(doubted_, [&](const auto& each) { return now >= each.second; });
  uint64_t bytes = 0;
  for (auto entry = kept_.begin(); entry != kept_.end();) {
    const bool stays = is_worth_keeping(entry->second);
    if (stays) bytes += entry->second.gather->head().size;
    entry = stays ? std::next(entry) : kept_.erase(entry);
  }
  charge_.set(bytes);
  const uint64_t most = charge_.limit();
  if (bytes <= most) return;
  std::vector<std::pair<Time, StripeName>> by_use;
  by_use.reserve(kept_.size());
  for (const auto& [name, entry] : kept_) by_use.emplace_back(entry.used, name);
  std::ranges::sort(by_use);
  for (auto oldest = by_use.begin(); bytes > most && kept_.size() > 1; ++oldest) {
    bytes -= kept_.extract(oldest->second).mapped().gather->head().size;
  }
  charge_.set(bytes);
}

// As NodeLine::destination_of, but the stripe names its crew.
uint64_t Gathers::destination_of(const Head& head) const {
  const Layout& layout = parts_.context.layout();
  const auto node_of = [&](const Head::Fragment& row) {
    return layout.node_of(row.keeper.rank).value;
  };
  return node_of(std::ranges::min(head.rows, {}, node_of));
}

void Gathers::leave_line(Entry& entry) {
  entry.gather->state() == Gather::State::kWhole ? line_.finish(entry.place)
                                                 : line_.leave(entry.place);
  places_.erase(std::exchange(entry.place, 0));
}

// One that is turned away is kept too, so that the call's repeat has its age.
void Gathers::take_turn(NodeLine::Id id) {
  Entry& entry = wanted_.insert(waiting_.extract(places_.at(id))).position->second;
  parts_.has_news = true;
  if (entry.gather.use_count() > 1 && !line_.is_too_late(id, entry.first_deadline)) {
    return line_.begin(id);
  }
  entry.gather->stop(Gather::State::kTooLate);
  leave_line(entry);
}

double Gathers::share_moved(NodeLine::Id id) const {
  return wanted_.at(places_.at(id)).gather->share_received();
}

Time Gathers::tick() {
  if (kept_.empty()) charge_.set(0);
  if (wanted_.empty() && kept_.empty() && waiting_.empty()) return kNever;
  const Time now = parts_.context.now;
  Time next = now + kHeartbeatPeriod;  // Owners drop their gathers without a word.
  int64_t work = kCodedBytesPerTurn;
  for (auto each = wanted_.begin(); each != wanted_.end();) {
    Entry& entry = each->second;
    const bool is_wanted = entry.gather.use_count() > 1;
    if (is_wanted) next = std::min(next, entry.gather->tick(work));
    if (!is_wanted) entry.gather->stop(Gather::State::kTooLate);
    if (entry.gather->state() != Gather::State::kUnderWay) leave_line(entry);
    if (is_wanted) {
      ++each;
      continue;
    }
    entry.used = now;
    auto unwanted = wanted_.extract(each++);
    if (is_worth_keeping(unwanted.mapped())) kept_.insert(std::move(unwanted));
  }
  if (now >= trim_at_) trim();
  return next;
}

}  // namespace holdfast::core
