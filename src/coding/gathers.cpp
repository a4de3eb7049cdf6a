#include "coding/gathers.h"

namespace holdfast::core {
namespace {

constexpr Duration kGatherTrimPeriod = milliseconds(10);
// Each has up to 16 rows in the receiver's line, which is searched for every piece.
constexpr int kMostGathersAtOnce = 16;

}  // namespace

std::shared_ptr<const Gather> Gathers::begin(const Head& head, Gather::Purpose purpose,
                                             Time deadline, bool is_hot) {
  const Time now = parts_.context.now;
  // One that was kept is whole, or has had its turn.
  wanted_.insert(kept_.extract(head.name));
  Entry& entry = (wanted_.contains(head.name) ? wanted_ : waiting_)[head.name];
  if (!entry.gather) {
    entry = {std::make_shared<Gather>(parts_, keeper_, doubted_, head), now};
    line_.emplace_back(head.name, deadline);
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

// A gather gives up its place after a while, as it may be waiting for keepers that are down.
void Gathers::start_waiting() {
  if (line_.empty()) return;
  const Time now = parts_.context.now;
  auto under_way = std::ranges::count_if(wanted_, [&](const auto& each) {
    return each.second.gather->state() == Gather::State::kUnderWay &&
           each.second.started > now - kHoldUp;
  });
  const auto work_of = [](Time end) {
    return Triage::Work{end - kCallDeadline, end, {}, kAmpleTime};
  };
  for (; !line_.empty() && under_way < kMostGathersAtOnce; line_.pop_front()) {
    const auto [name, deadline] = line_.front();
    auto next = waiting_.extract(name);
    Entry& entry = next.mapped();
    if (now >= deadline) triage_.on_late(now);
    if (entry.gather.use_count() == 1) continue;
    parts_.has_news = true;
    if (triage_.gives_way(work_of(deadline), work_of(line_.back().second), now)) {
      triage_.on_late(now);
      entry.gather->stop(Gather::State::kTooLate);
      continue;
    }
    entry.started = now;
    ++under_way;
    wanted_.insert(std::move(next));
  }
}

Time Gathers::tick() {
  if (kept_.empty()) charge_.set(0);
  if (wanted_.empty() && kept_.empty() && line_.empty()) return kNever;
  const Time now = parts_.context.now;
  Time next = now + kHeartbeatPeriod;  // Owners drop their gathers without a word.
  int64_t work = kCodedBytesPerTurn;
  for (auto each = wanted_.begin(); each != wanted_.end();) {
    Entry& entry = each->second;
    if (entry.gather.use_count() > 1) {
      next = std::min(next, entry.gather->tick(work));
      ++each;
      continue;
    }
    entry.gather->stop(Gather::State::kTooLate);
    entry.used = now;
    auto unwanted = wanted_.extract(each++);
    if (is_worth_keeping(unwanted.mapped())) kept_.insert(std::move(unwanted));
  }
  start_waiting();
  if (now >= trim_at_) trim();
  return next;
}

}  // namespace holdfast::core
