#include "protocol/coding/scatter.h"

namespace holdfast::core {
namespace {

// A safe stripe does without the keepers that have been silent for so long.
constexpr Duration kAwaitSilentKeeper = kHoldUp / 4;
// It waits only a moment for the last keeper, which may still get its fragment afterwards.
constexpr Duration kAwaitLastKeeper = 2 * kLeastQueueDelay;
// Where processors are short, a keeper may be silent for so many wake-ups. To give up on it would
// only have the primary do all the work again.
constexpr int kWakeUpsOfKeeper = 16;
// A coder counts as the only one while it sends so many times what its node gets from all others.
constexpr uint64_t kOwnBytesPerByteOfOthers = 4;

}  // namespace

Scatter::Scatter(CodingParts& parts, FragmentSender& sender, Task task)
    : parts_(parts), sender_(sender), task_(std::move(task)), due_(parts.context.now) {
  task_.head.sure = {};
}

bool Scatter::serves_stragglers() const {
  return result_ == ScatterResult::kSafe && task_.head.sure.size() < rows_.size() &&
         parts_.context.now < ended_ + kPromisedBound;
}

bool Scatter::may_succeed() const {
  return !result_ || (result_ == ScatterResult::kSafe &&
                      level_in(*parts_.context.view, task_.head, task_.head.sure) == Level::kFull);
}

// The coder's own row, if it has one, crosses no link.
double Scatter::share_delivered() const {
  const Head& head = task_.head;
  const uint64_t rows = head.rows.size() -
                        std::ranges::count(head.rows, parts_.context.self, &Head::Fragment::keeper);
  return static_cast<double>(pace_.bytes()) / static_cast<double>(rows * head.fragment_bytes());
}

bool Scatter::is_slower_than_copies(const Keeper& own_keeper) const {
  const std::optional<uint64_t> carried = pace_.bytes_in(kAmpleTime);
  if (!carried || result_ || task_.terms.is_rewrite) return false;
  const Head& head = task_.head;
  const uint64_t all = (head.rows.size() - 1) * head.fragment_bytes();  // One may be left out.
  return all > pace_.bytes() + std::max<uint64_t>(*carried, head.size) &&
         own_keeper.bytes_put_by_others() * parts_.context.ranks_per_node() <
             *carried / kOwnBytesPerByteOfOthers;
}

void Scatter::withdraw() {
  for (uint32_t row = 0; row < rows_.size(); ++row) {
    if (task_.head.sure.has(row)) continue;
    sender_.forget(name_of(row));
    parts_.context.send(keeper_of(row), Ready{block_of(name_of(row)), 0, Supply::kGone});
  }
  end(ScatterResult::kFailed);
}

void Scatter::encode(int64_t& work) {
  if (work <= 0) return;
  Head& head = task_.head;
  try {
    const ReserveAccess access(Need::kOptional);
    if (!encoder_) encoder_.emplace(task_.block, head.code());
  } catch (const std::bad_alloc&) {
    return end(ScatterResult::kFull);
  }
  if (!run_steps(*encoder_, work)) return;
  for (Value& fragment : encoder_->finish()) {
    head.kept = static_cast<uint32_t>(fragment.bytes().size());
    head.rows[rows_.size()].checksum = fragment.checksum();
    rows_.push_back({std::move(fragment)});
  }
  parts_.context.count("block_coded");
  encoder_.reset();
  task_.block = {};
  coded_at_ = parts_.context.now;
  pace_ = ScatterPace(coded_at_);
}

void Scatter::note_word(Row& row) {
  const Context& context = parts_.context;
  if (!std::exchange(row.was_heard, true)) {
    slowest_word_ = std::max(slowest_word_, context.now - row.first_sent);
  }
  row.quiet_from = context.now + kWaitingReportPeriod;
  row.send_at = context.now + context.backstop();
}

// A keeper that has been sent nothing yet is not silent, but nor has it shown that it runs.
void Scatter::excuse(Row& row) {
  row.quiet_from = parts_.context.now;
  if (row.was_heard) note_word(row);
}

void Scatter::on_full(uint32_t row) {
  with_room_.remove(row);
  const View& view = *parts_.context.view;
  const Level least = task_.terms.is_rewrite ? Level::kThin : level_of_puts(view);
  if (!task_.terms.may_leave_out_full || level_in(view, task_.head, with_room_) < least) {
    end(ScatterResult::kFull);
  }
}

void Scatter::on(Member from, const Kept& kept) {
  if (!is_from_keeper(from, kept.name.row) || task_.head.sure.has(kept.name.row)) return;
  Row& row = rows_[kept.name.row];
  due_ = parts_.context.now;
  note_word(row);
  if (kept.result == KeepResult::kSeemsFull) seem_full_.add(kept.name.row);
  if (kept.result == KeepResult::kFull) on_full(kept.name.row);
  if (kept.result != KeepResult::kKept) return;
  task_.head.sure.add(kept.name.row);
  row.fragment = {};
  last_kept_ = due_;
  sender_.on_kept(from, due_ - row.first_sent);
}

// A keeper whose pieces are stuck on their way still sends empty pulls.
const Value* Scatter::on_pull(Member from, uint32_t row, bool wants_bytes) {
  if (row >= rows_.size() || task_.head.sure.has(row)) return nullptr;
  if (wants_bytes && is_from_keeper(from, row)) note_word(rows_[row]);
  return &rows_[row].fragment;
}

void Scatter::on_link_lost(Member peer) {
  for (uint32_t number = 0; number < rows_.size(); ++number) {
    if (keeper_of(number) != peer) continue;
    Row& row = rows_[number];
    row.send_at = std::min(row.send_at, parts_.context.now + kSetbackPause);
    due_ = std::min(due_, row.send_at);
  }
}

// Returns when to send it again. A fragment that its keeper may have already is only offered.
Time Scatter::send(uint32_t number) {
  const Context& context = parts_.context;
  const Member keeper = keeper_of(number);
  Row& row = rows_[number];
  const Value& bytes = row.fragment;
  const bool is_first = row.first_sent == kNever;
  if (is_first) row.first_sent = row.quiet_from = context.now;
  Keep keep{.name = name_of(number),
            .terms = task_.terms,
            .size = static_cast<uint32_t>(bytes.size()),
            .kept = static_cast<uint32_t>(bytes.bytes().size()),
            .checksum = bytes.checksum()};
  if (keeper == context.self) {
    keep.bytes = Value::or_refused(bytes.size(), [&] { return bytes.compact(); });
    parts_.send(keeper, std::move(keep));
  } else if (is_first && !task_.is_repeat && !task_.terms.mends) {
    keep.bytes = bytes;
    sender_.push(keeper, std::move(keep));
  } else {
    parts_.send(keeper, std::move(keep));
  }
  return row.send_at = context.now + context.backstop();
}

void Scatter::end(ScatterResult result) {
  if (result_) return;
  result_ = result;
  ended_ = parts_.context.now;
  if (result != ScatterResult::kSafe) sender_.cancel_pushes(task_.head.name);
}

// A view without the silent keepers would give the block a code that does without them.
Time Scatter::report_stall() const {
  const Context& context = parts_.context;
  if (!context.view->range(task_.terms.range).roster.exists()) return kNever;
  Time due = kNever;
  for (uint32_t row = 0; row < rows_.size(); ++row) {
    const Member keeper = keeper_of(row);
    if (task_.head.sure.has(row) || keeper == context.self || !context.view->is_up(keeper))
      continue;
    due =
        std::min(due, context.on_stalled_by(keeper, std::max(rows_[row].quiet_from, pace_.last())));
  }
  return due;
}

// To code a thin block again for the keepers that have answered would take about as long as they
// have taken, so it waits that long for the others. Returns when that ends.
Time Scatter::await_margin(bool expects_rows, Duration patience) {
  const Time until = safe_since_ + std::max(safe_since_ - coded_at_, patience);
  if (expects_rows && parts_.context.now < until) return until;
  parts_.context.count("scatter_ended_thin");
  end(ScatterResult::kThin);
  return kNever;
}

// Returns when to judge again, if nothing is heard.
Time Scatter::judge() {
  const Context& context = parts_.context;
  const Head& head = task_.head;
  const Duration slack = 4 * slowest_word_ + context.lateness.at(context.now);
  Time next = kNever;
  const auto kept_or_heard_within = [&](Duration patience, Time from = Time::min()) {
    return head.rows_where([&](uint32_t row) {
      if (head.sure.has(row)) return true;
      if (!with_room_.has(row) || !counts_in(*context.view, keeper_of(row))) return false;
      if (context.now >= rows_[row].quiet_from && sender_.owes(name_of(row))) excuse(rows_[row]);
      const Time silent_at = std::max(rows_[row].quiet_from, from) + patience + slack;
      if (context.now < silent_at) next = std::min(next, silent_at);
      return context.now < silent_at;
    });
  };
  // While any bytes get through, the silent keepers' pieces may only be queued behind them.
  const Duration patience = kHoldUp + context.slack() +
                            slack_for(kWakeUpsOfKeeper, context.lateness.shortage(context.now));
  const auto kept_or_expected = [&] { return kept_or_heard_within(patience, pace_.last()); };
  const Level level = level_in(*context.view, head, head.sure);
  if (level < Level::kThin) {
    if (!is_safe(*context.view, head, kept_or_expected())) {
      context.count("scatter_failed");
      end(ScatterResult::kFailed);
    }
    return std::min(next, report_stall());
  }
  safe_since_ = std::min(safe_since_, context.now);
  if (level == Level::kThin) {
    const Time until = await_margin(kept_or_expected() != head.sure, patience + slack);
    return std::min(next, until);
  }
  // A store that left out its fullest keeper would grow past what its snapshot can be restored to.
  const bool lacks_one =
      head.sure.size() + 1 == head.rows.size() && (seem_full_.bits & ~head.sure.bits) == 0;
  const Time until = (lacks_one ? last_kept_ + kAwaitLastKeeper : safe_since_ + kHoldUp) +
                     2 * context.lateness.when_busy(context.now);
  if (kept_or_heard_within(kAwaitSilentKeeper) != head.sure && context.now < until) {
    return std::min(next, until);
  }
  if (head.sure.size() < head.rows.size()) context.count("keeper_left_out");
  end(ScatterResult::kSafe);
  return kNever;
}

Time Scatter::tick(int64_t& work) {
  const Context& context = parts_.context;
  if (result_ && !serves_stragglers()) return kNever;
  if (context.now < due_) return due_;
  if (rows_.empty()) encode(work);
  if (rows_.empty()) return result_ ? kNever : context.now;
  const Head& head = task_.head;
  due_ = kNever;
  for (uint32_t row = 0; row < rows_.size(); ++row) {
    if (head.sure.has(row) || !counts_in(*context.view, keeper_of(row))) continue;
    due_ = std::min(due_, context.now >= rows_[row].send_at ? send(row) : rows_[row].send_at);
  }
  if (!result_) due_ = std::min(due_, judge());
  return due_ = result_ ? std::min(due_, ended_ + kPromisedBound) : due_;
}

}  // namespace holdfast::core
