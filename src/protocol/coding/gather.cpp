#include "protocol/coding/gather.h"

#include "base/digest.h"

namespace holdfast::core {
namespace {

constexpr Duration kGatherReviewPeriod = milliseconds(10);
// A keeper is late if it takes this much longer than is_far_later allows.
constexpr Duration kLateKeeperMargin = milliseconds(15);
constexpr Duration kKeeperDoubt = kPromisedBound;

}  // namespace

Gather::Gather(CodingParts& parts, const Keeper& keeper, DoubtedKeepers& doubted, Head head)
    : parts_(parts),
      keeper_(keeper),
      doubted_(doubted),
      head_(std::move(head)),
      rows_(head_.rows.size()) {}

void Gather::want(Purpose purpose, Time deadline) {
  if (state_ == State::kWhole) return;
  if (std::exchange(state_, State::kUnderWay) != State::kUnderWay) {
    purpose_ = purpose;
    deadline_ = deadline;
    denied_ = {};
    asked_at_ = kNever;
    first_wait_ = Duration::max();
    has_failed_row_ = is_out_of_time_ = false;
    review_at_ = parts_.context.now + kGatherReviewPeriod;
  }
  purpose_ = std::max(purpose_, purpose);
  deadline_ = std::max(deadline_, deadline);
  due_ = parts_.context.now;
  parts_.has_news = true;
}

void Gather::stop(State state) {
  if (state_ != State::kUnderWay) return;
  state_ = state;
  for (uint32_t row = 0; row < rows_.size(); ++row) cancel(row);
}

bool Gather::may_exist(uint32_t row) const {
  return !denied_.has(row) && !parts_.context.view->is_gone(head_.rows[row].keeper);
}

// Time::min() if nothing speaks against the row. Suspended keepers are tried last.
Time Gather::doubted_until(uint32_t row) const {
  const Context& context = parts_.context;
  const Member keeper = head_.rows[row].keeper;
  const auto doubt = doubted_.find(keeper);
  const Time until = doubt != doubted_.end() ? doubt->second : Time::min();
  if (!context.view->is_up(keeper)) return std::max(until, context.now) + kKeeperDoubt;
  return context.now < until ? until : Time::min();
}

std::optional<uint32_t> Gather::best_other_row() const {
  std::optional<uint32_t> best;
  for (uint32_t row = 0; row < rows_.size(); ++row) {
    if (arrived_.has(row) || fetching_.has(row) || !may_exist(row) ||
        parts_.context.now < rows_[row].retry_at) {
      continue;
    }
    if (is_trusted(row) && !declined_.has(row)) return row;
    if (!best || doubted_until(row) < doubted_until(*best)) best = row;
  }
  return best;
}

Members Gather::unreached_keepers() const {
  Members keepers;
  for (uint32_t row = 0; row < rows_.size(); ++row) {
    const Member keeper = head_.rows[row].keeper;
    const bool has_failed = rows_[row].retry_at != Time::min();
    if (has_failed && !arrived_.has(row) && may_exist(row) && parts_.context.view->is_up(keeper)) {
      keepers.push_back(keeper);
    }
  }
  return keepers;
}

void Gather::doubt(uint32_t row) {
  doubted_[head_.rows[row].keeper] = parts_.context.now + kKeeperDoubt;
}

void Gather::pass_over(uint32_t row) {
  doubt(row);
  parts_.send(head_.rows[row].keeper, PassedOver{fragment_of(block_id(row))});
}

void Gather::fetch(uint32_t row) {
  const Head::Fragment& fragment = head_.rows[row];
  if (fragment.keeper == parts_.context.self) {
    const Value* own = keeper_.find({head_.name, static_cast<uint8_t>(row)});
    if (own == nullptr || !own->intact()) return denied_.add(row);
    report(row, *own, head_.fragment_bytes());
    return add(row, *own);
  }
  fetching_.add(row);
  asked_at_ = std::min(asked_at_, parts_.context.now);
  rows_[row].deadline = deadline_;
  rows_[row].received = 0;
  rows_[row].has_bytes = false;
  const auto current = [weak = weak_from_this(), row, fetch = rows_[row].fetch] {
    const std::shared_ptr<Gather> gather = weak.lock();
    return gather && gather->rows_[row].fetch == fetch ? gather.get() : nullptr;
  };
  const uint32_t size = head_.fragment_bytes();
  const std::optional<uint32_t> spare = best_other_row();
  using enum BlockReceiver::Priority;
  parts_.receiver.fetch({.block = block_id(row),
                         .size = size,
                         .kept = head_.kept,
                         .checksum = fragment.checksum,
                         .source = fragment.keeper,
                         .ready = size},
                        {.priority = purpose_ == Purpose::kRewrite ? kCopy : kNew,
                         .deadline = deadline_,
                         .may_resume = true,
                         .may_be_declined = !declined_.has(row) && spare && is_trusted(*spare),
                         .is_wanted = [current] { return current() != nullptr; },
                         .on_arrival =
                             [current, row](const Value& bytes, auto how) {
                               if (Gather* gather = current()) gather->on_arrival(row, bytes, how);
                             },
                         .place =
                             [current, row] {
                               Gather* gather = current();
                               return gather != nullptr ? gather->place_for(row) : Value{};
                             },
                         .on_progress =
                             [current, row](const Value& bytes, uint32_t received) {
                               if (Gather* gather = current()) gather->report(row, bytes, received);
                             }});
}

void Gather::cancel(uint32_t row) {
  if (!fetching_.has(row)) return;
  fetching_.remove(row);
  ++rows_[row].fetch;
  parts_.receiver.review(block_id(row));
}

// This runs within the receiver, so it leaves all fetching and cancelling to the next tick.
void Gather::on_arrival(uint32_t row, const Value& bytes, BlockReceiver::Arrival how) {
  using enum BlockReceiver::Arrival;
  rows_[row].has_bytes = true;
  if (how == kBegun) return;
  fetching_.remove(row);
  ++rows_[row].fetch;
  due_ = parts_.context.now;
  parts_.has_news = true;
  if (how == kWhole) {
    doubted_.erase(head_.rows[row].keeper);
    add(row, bytes);
  } else if (how == kLost) {
    note_failed(row);
  } else if (how == kDeclined) {
    declined_.add(row);
  } else if (rows_[row].deadline == deadline_) {
    is_out_of_time_ = true;
  }
}

double Gather::share_received() const {
  double rows = arrived_.size();
  for (uint32_t row = 0; row < rows_.size(); ++row) {
    if (fetching_.has(row))
      rows += static_cast<double>(rows_[row].received) / head_.fragment_bytes();
  }
  return rows / head_.data_rows;
}

void Gather::report(uint32_t row, const Value& bytes, uint32_t received) {
  rows_[row].received = received;
  if (fetching_.has(row)) first_wait_ = std::min(first_wait_, parts_.context.now - asked_at_);
  if (!watcher_ || row >= head_.data_rows) return;
  watcher_({head_.size, head_.digest, row * head_.fragment_bytes(), bytes, received});
}

void Gather::note_failed(uint32_t row) {
  has_failed_row_ = true;
  rows_[row].retry_at = parts_.context.now + kSetbackPause;
  if (!denied_.has(row)) doubt(row);
}

void Gather::on_denied(Member from, uint32_t row) {
  if (row < rows_.size() && fetching_.has(row) && head_.rows[row].keeper == from) denied_.add(row);
}

// A late row is cancelled, not only joined by another, as its pulls may fill the receiver's window.
void Gather::replace_late_rows() {
  const Context& context = parts_.context;
  const Duration margin = kLateKeeperMargin + context.lateness.at(context.now);
  // After a rest the receiver knows no usual wait, and the pieces may only queue at its own port.
  const Duration least_wait = std::min(first_wait_, 2 * kMostQueueDelay);
  for (uint32_t row = 0; row < rows_.size(); ++row) {
    if (!fetching_.has(row)) continue;
    const Duration waited = parts_.receiver.awaited_for(block_id(row)).value_or(Duration{});
    const bool is_late = is_far_later(
        waited - margin, std::max(parts_.receiver.usual_wait(head_.rows[row].keeper), least_wait));
    if (is_late && waited > context.backstop()) {
      pass_over(row);
      cancel(row);
      note_failed(row);
    } else if (is_late || (!is_trusted(row) && !rows_[row].has_bytes)) {
      const std::optional<uint32_t> other = best_other_row();
      if (!other || !is_trusted(*other)) continue;
      context.count("late_keeper_passed_over");
      if (is_late) pass_over(row);
      cancel(row);
      fetch(*other);
    }
  }
}

void Gather::fetch_enough() {
  while (state_ == State::kUnderWay && arrived_.size() + fetching_.size() < head_.data_rows) {
    const RowSet possible =
        head_.rows_where([&](uint32_t row) { return arrived_.has(row) || may_exist(row); });
    const std::optional<uint32_t> row = best_other_row();
    const bool gives_up =
        purpose_ != Purpose::kPrimary && has_failed_row_ && (!row || !is_trusted(*row));
    if (gives_up || possible.size() < head_.data_rows) {
      parts_.context.count("gather_failed");
      return stop(State::kFailed);
    }
    if (!row) return;
    fetch(*row);
  }
}

void Gather::add(uint32_t row, const Value& bytes) {
  arrived_.add(row);
  fragments_.push_back({static_cast<uint8_t>(row), bytes});
}

// A row gets its part only once, as a fetch that was given up may still be writing there.
Value Gather::place_for(uint32_t row) {
  const size_t size = head_.fragment_bytes();
  if ((row + 1) * size > head_.size || head_.kept != size || placed_.has(row)) return {};
  if (place_.size() == 0) {
    place_ = Value::or_refused(head_.size, [&] { return Value::uninitialized(head_.size, 0); });
  }
  if (place_.is_refused()) return {};
  placed_.add(row);
  return place_.slice(row * size, size);
}

// Each row has been checked against the head, so the block needs no second pass.
bool Gather::join_in_place() {
  if (place_.bytes().empty()) return false;
  const auto part_for = [&](const Fragment& fragment) {
    return place_.writable().subspan(size_t{fragment.row} * head_.fragment_bytes());
  };
  const auto fits = [&](const Fragment& fragment) {
    return fragment.row < head_.data_rows && !fragment.bytes.is_refused() &&
           (!placed_.has(fragment.row) ||
            fragment.bytes.bytes().data() == part_for(fragment).data());
  };
  const bool is_joined = std::ranges::all_of(fragments_, fits);
  if (is_joined) {
    for (const Fragment& fragment : std::exchange(fragments_, {})) {
      const std::span<char> part = part_for(fragment);
      if (!placed_.has(fragment.row)) fragment.bytes.bytes().copy(part.data(), part.size());
    }
    place_.set_digest(head_.digest != 0 ? head_.digest : draw_digest(checksum_of(place_.bytes())));
    block_ = place_;
  }
  place_ = {};
  return is_joined;
}

void Gather::decode(int64_t& work) {
  if (join_in_place()) return stop(State::kWhole);
  if (work <= 0) return;
  if (!decoder_ && std::ranges::none_of(fragments_, &Value::is_refused, &Fragment::bytes)) {
    try {
      const ReserveAccess access(Need::kOptional);
      decoder_.emplace(std::exchange(fragments_, {}), head_.data_rows, head_.size, head_.checksum);
    } catch (const std::bad_alloc&) {
      parts_.context.count("gather_without_memory");
    }
  }
  if (decoder_ && !run_steps(*decoder_, work)) return;
  const std::optional<Value> block = decoder_ ? decoder_->finish() : Value::refused(head_.size);
  decoder_.reset();
  arrived_ = {};
  if (!block) parts_.context.count("stripe_failed_its_checksum");
  block_ = block.value_or(Value{});
  if (block_.digest() != 0 && head_.digest != 0) block_.set_digest(head_.digest);
  stop(block ? State::kWhole : State::kFailed);
}

Time Gather::tick(int64_t& work) {
  const Time now = parts_.context.now;
  if (state_ != State::kUnderWay) return kNever;
  if (now < due_) return due_;
  if (!has_enough()) {
    if (is_out_of_time_ || now >= deadline_) {
      stop(State::kTooLate);
      return kNever;
    }
    if (now >= review_at_) {
      review_at_ = now + kGatherReviewPeriod;
      replace_late_rows();
    }
    fetch_enough();
  }
  if (!has_enough()) return due_ = review_at_;
  decode(work);
  return state_ == State::kUnderWay ? now : kNever;
}

}  // namespace holdfast::core
