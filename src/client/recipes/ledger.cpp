#include "client/recipes/ledger.h"

#include <algorithm>

namespace holdfast::core {
namespace {

// A process looks at so many random pages for one of its own, before it shares another's.
constexpr uint32_t kLooksForOwnPage = 3;
// With nothing to claim, a process reads so many pages between pauses.
constexpr uint32_t kPagesPerSearch = 8;
// A watcher passes so many more that have no task, as one finish that fails may leave thousands.
constexpr uint64_t kEmptyPagesPerSearch = 8192;
// Without a seat, it looks as far ahead as the shares of so many ranks. If all looked further, they
// would all come to the last unfinished pages, and to the root of the tree.
constexpr uint64_t kSharesInReach = 8;
// Those who follow one lead spread out over so many pages.
constexpr uint64_t kPagesPerLead = 32;
// Of a ledger that grows, it tries so many pages that lie ever nearer to the end.
constexpr uint32_t kJumpsToEnd = 4;
// A brood is left to whoever delivers it, until none of its tasks has come for this long.
constexpr Duration kBroodPatience = milliseconds(250);
constexpr size_t kMostBroodsSeen = 1024;
constexpr Duration kFirstClaimPause = milliseconds(5);
constexpr Duration kLongestClaimPause = milliseconds(500);

void check_not_snapshot(const Client& client) {
  if (!client.is_snapshot()) return;
  throw std::invalid_argument("a snapshot's tasks cannot be claimed; restore it into a job");
}

}  // namespace

Ledger::Ledger(Client& client, const std::string& name, int64_t tasks, Duration lease, bool grows)
    : client_(client),
      pages_(client, name, tasks, grows),
      name_hash_(secret_hash_of({name})),
      lease_ms_(std::chrono::ceil<milliseconds>(lease).count()),
      self_(client.is_snapshot() ? Owner{} : client.self()),
      handle_(client.random()),
      page_(pages_.page(0)) {
  if (client.is_snapshot()) return;
  start_over();
  if (is_over_ || pages_.count() == 0) return;
  here_ = self_.is_rank ? pages_.count() * self_.member.rank.value / client.crew()->all_ranks()
                        : client.random() % pages_.count();
  page_ = pages_.page(here_);
}

// Forgets what this process knew to be finished.
void Ledger::start_over() {
  const uint64_t losses = pages_.losses();
  SharedRecord<LedgerPages::Header> end = pages_.end(losses);
  is_over_ = (pages_.count() == 0 && !pages_.grows()) || pages_.is_over(end);
  has_ended_well_ = false;
  page_ = pages_.page(here_);
  first_open_ = 0;
  losses_ = losses;
}

void Ledger::set_max_crashes(int64_t count) {
  if (count < 1) {
    throw std::invalid_argument(fmt::format("max_crashes must be at least 1, not {}", count));
  }
  const std::scoped_lock lock(mutex_);
  takeovers_.set_max_crashes(count);
}

std::optional<TaskClaim> Ledger::claim() {
  check_not_snapshot(client_);
  while (true) {
    std::unique_lock lock(mutex_);
    if (const auto found = recover_claim()) return found;
    if (const auto found = pages_.grows() ? search_grown() : search_nearby()) return found;
    if (pages_.losses() != losses_) {
      start_over();
      continue;
    }
    if (is_over_) {
      const std::vector<uint64_t> failed = failed_at_end();
      if (failed.empty()) return std::nullopt;
      pages_.throw_failed(failed.front(), failed.size());
    }
    const uint64_t losses = losses_;
    lock.unlock();
    LedgerWatch watch(client_, pages_, losses, handle_);
    LedgerSeat news;
    const std::optional<TaskClaim> found = watch_for_task(watch, losses, news.failed_end);
    if (found) news.lead = found->task / pages_.page_tasks();
    lock.lock();
    news.is_over = !found && is_over_ && losses == losses_;
    news.has_ended_well = news.is_over && has_ended_well_;
    lock.unlock();
    try {
      watch.leave(news);
    } catch (const std::exception&) {
      if (found) give_back(*found);
      throw;
    }
    if (found) return found;
    if (news.failed_end) pages_.throw_failed(news.failed_end->first_task, news.failed_end->count);
  }
}

// A ledger that is over may have been retired with failed tasks.
std::vector<uint64_t> Ledger::failed_at_end() {
  if (has_ended_well_) return {};
  std::vector<uint64_t> failed = pages_.failed();
  has_ended_well_ = failed.empty();
  return failed;
}

// Nobody else takes a task that belongs to a process which is up.
std::optional<TaskClaim> Ledger::recover_claim() {
  while (const std::optional<TaskClaim> claim = client_.untold_claims().take(name_hash_)) {
    LedgerPages::Page page = pages_.page(claim->task / pages_.page_tasks());
    const size_t place = claim->task % pages_.page_tasks();
    bool stands = false;
    try {
      stands = place < page.read().slots.size() && page->slots[place].claim == claim->id;
      if (!stands) SecondTries::leave(client_, claim->id);
    } catch (...) {
      give_back(*claim);
      throw;
    }
    if (page.key() == page_.key()) page_ = std::move(page);
    if (stands) return claim;
  }
  return std::nullopt;
}

std::optional<TaskClaim> Ledger::search_nearby() {
  const uint64_t count = pages_.count();
  const uint64_t reach = kSharesInReach * count / client_.crew()->all_ranks();
  const auto move_near = [&](uint64_t from) {
    return move_into({from, std::min(from + reach, count)});
  };
  for (uint32_t fruitless = 0; !is_over_ && fruitless < kPagesPerSearch; ++fruitless) {
    if (const auto found = claim_here(); found || is_over_) return found;
    const bool is_finished = mark_if_finished();
    if (is_over_) break;
    // Neighbours that each took the next page would trail each other for good.
    const bool jumps = !is_finished && !has_claimed_here_ && ++busy_pages_met_ <= kLooksForOwnPage;
    const uint64_t before = here_;
    const bool has_moved = move_near((jumps ? client_.random() : here_ + 1) % count) ||
                           move_near(client_.random() % count);
    if (!has_moved || (!jumps && here_ == before)) break;
  }
  return std::nullopt;
}

// The oldest open pages have the tasks that are running, and the newest those that are free.
std::optional<TaskClaim> Ledger::search_grown() {
  if (is_over_) return std::nullopt;
  if (const auto found = claim_here(); found || is_over_) return found;
  mark_if_finished();
  const bool is_sealed = pages_.read_extent().is_sealed;
  const PageSpan open = open_pages();
  uint64_t from = open.begin;
  for (uint32_t jump = 0; jump < kJumpsToEnd && from + kPagesPerSearch < open.end; ++jump) {
    if (!move_into({from + client_.random() / 2 % (open.end - from), open.end})) break;
    if (const auto found = claim_here(); found || is_over_) return found;
    mark_if_finished();
    from = here_ + 1;
  }
  if (const uint64_t last = here_; move_on_in(open)) {
    if (const auto found = search_part(open, last)) return found;
  }
  if (is_sealed) look_for_end(false);  // The watchers may be in a long pause.
  return std::nullopt;
}

PageSpan Ledger::open_pages() {
  const uint64_t count = pages_.count();
  if (pages_.grows()) {
    first_open_ = pages_.done(losses_).first_unmarked({first_open_, count}).value_or(count);
  }
  return {first_open_, count};
}

std::optional<TaskClaim> Ledger::watch_for_task(LedgerWatch& watch, uint64_t losses,
                                                std::optional<FailedEnd>& failed_end) {
  for (Vigil vigil;; ++vigil.pauses) {
    const std::optional<LedgerSeat> end = watch.advance();
    std::unique_lock lock(mutex_);
    if (losses != losses_ || losses != pages_.losses()) return std::nullopt;
    if (end) {
      failed_end = take_news(*end);
      return std::nullopt;
    }
    if (const auto found = look_round(watch, vigil, failed_end)) return found;
    if (is_over_ || failed_end) return std::nullopt;
    lock.unlock();
    const Duration pause = doubled(kFirstClaimPause, vigil.pauses, kLongestClaimPause);
    const bool is_done = vigil.part == vigil.finished_part && !vigil.follows_growth;
    watch.wait(is_done ? kNever : client_.now() + pause, vigil.extent);
  }
}

std::optional<TaskClaim> Ledger::look_round(LedgerWatch& watch, Vigil& vigil,
                                            std::optional<FailedEnd>& failed_end) {
  auto& [pauses, follows, extent, part, finished_part] = vigil;
  if (const auto found = follow_lead(watch.take_lead())) return found;
  // Only the winners follow the ledger's growth. The others hear of it by their leads.
  follows = pages_.grows() && watch.has_won();
  if (follows) {
    const Version before = std::exchange(extent, pages_.read_extent()).version;
    if (extent.version != before) pauses = 0;
    if (const auto found = search_newest()) return found;
  }
  const PageSpan all = follows ? open_pages() : PageSpan{first_open_, pages_.count()};
  if (std::exchange(part, watch.part(all)) != watch.part(all)) pauses = 0;
  if (const auto found = search_watched(part, finished_part)) return found;
  if (pages_.grows() ? follows : part == all) failed_end = look_for_end(finished_part == all);
  return std::nullopt;
}

// It comes back to the page that it was on, or its round of the others might never end.
std::optional<TaskClaim> Ledger::search_newest() {
  const uint64_t count = pages_.count();
  if (count - first_open_ <= kPagesPerSearch) return std::nullopt;
  const uint64_t before = here_;
  if (const auto found = follow_lead(count - kPagesPerSearch / 2)) return found;
  here_ = before;
  page_ = pages_.page(here_);
  page_.read();
  return std::nullopt;
}

std::optional<TaskClaim> Ledger::search_watched(PageSpan part,
                                                std::optional<PageSpan>& finished_part) {
  if (is_over_ || part == finished_part) return std::nullopt;
  if (const uint64_t last = here_; move_on_in(part)) {
    return search_part(part, last, std::min(part.end - part.begin, kEmptyPagesPerSearch));
  }
  finished_part = part;
  return std::nullopt;
}

std::optional<FailedEnd> Ledger::take_news(const LedgerSeat& end) {
  is_over_ |= end.is_over;
  has_ended_well_ |= end.has_ended_well;
  if (is_over_) failed_at_end();  // On behalf of all who wait for this process's seats.
  return end.failed_end;
}

// For a process that watches all pages.
std::optional<FailedEnd> Ledger::look_for_end(bool are_all_marked) {
  if (!is_over_ && pages_.grows()) {
    const std::optional<FailedEnd> end = growth_.find_end(losses_, first_open_);
    if (!end || end->count > 0) return end;
    announce_end();
  }
  if (!is_over_ && are_all_marked) announce_end();
  if (is_over_ || page_->failed_places() == 0) return std::nullopt;
  return pages_.find_failed_end(losses_);
}

std::optional<TaskClaim> Ledger::follow_lead(std::optional<uint64_t> lead) {
  if (!lead || is_over_) return std::nullopt;
  if (*lead >= pages_.count()) pages_.read_extent();
  const PageSpan near{*lead, std::min(*lead + kPagesPerLead, pages_.count())};
  return move_on_in(near) ? search_part(near, near.end) : std::nullopt;
}

// Goes round the part's unfinished pages, from the one that this process is on to `last`.
std::optional<TaskClaim> Ledger::search_part(PageSpan part, uint64_t last, uint64_t most_empty) {
  busy_pages_met_ = std::max(busy_pages_met_, kLooksForOwnPage);  // Any page will do by now.
  const uint64_t first = here_;
  uint32_t fruitless = 0;
  do {
    // The first is always tried, as all pages of a retired ledger are empty.
    if (fruitless > 0 && most_empty > 0 && !pages_.has_any_task(here_, *page_)) {
      --most_empty;
      continue;
    }
    if (const auto found = claim_here(); found || is_over_) return found;
    mark_if_finished();
    if (is_over_ || ++fruitless == kPagesPerSearch) break;
  } while (here_ != last && move_on_in(part) && here_ != first);
  return std::nullopt;
}

// Their makers have died, or failed to.
void Ledger::deliver_stale_broods() {
  if (!page_->has_broods()) return;
  const bool has_seen_many = broods_seen_.size() >= kMostBroodsSeen;
  if (has_seen_many) broods_seen_.clear();
  for (const Brood& brood : std::vector(page_->growth->broods)) {
    BroodSighting& seen =
        broods_seen_.try_emplace(brood.first, BroodSighting{client_.now()}).first->second;
    if (!has_seen_many && client_.now() - seen.since < kBroodPatience) continue;
    const uint64_t before = seen.delivered;
    seen = {client_.now(), growth_.count_delivered(brood, before)};
    if (seen.delivered > before && seen.delivered < brood.count) continue;
    if (growth_.deliver(brood, seen.delivered)) LedgerGrowth::remove(page_, brood);
  }
}

bool Ledger::mark_if_finished() {
  deliver_stale_broods();
  if (page_->has_broods() || page_->settled() != pages_.tasks_in(here_)) return false;
  if (losses_ != 0) pages_.reopen_lost(here_, page_);
  if (page_->finished() != pages_.tasks_in(here_)) return false;
  pages_.check_not_erased();
  if (pages_.done(losses_).mark(here_)) announce_end();
  return true;
}

// Moves to the part's next unfinished page, which may be this one. Returns false if it has none.
bool Ledger::move_on_in(PageSpan part) {
  if (part.begin >= part.end) return false;
  const bool is_inside = here_ >= part.begin && here_ < part.end;
  const uint64_t from =
      is_inside ? here_ + 1 : part.begin + client_.random() / 2 % (part.end - part.begin);
  return move_into({from, part.end}) || move_into({part.begin, from});
}

bool Ledger::move_into(PageSpan span) {
  const std::optional<uint64_t> next = pages_.done(losses_).first_unmarked(span);
  if (!next) return false;
  LedgerPages::Page page = pages_.page(*next);
  page.read();
  here_ = *next;
  page_ = std::move(page);
  has_claimed_here_ = false;
  return true;
}

void Ledger::announce_end() {
  SharedRecord<LedgerPages::Header> end = pages_.end(losses_);
  end.read();
  pages_.check_not_erased();
  end.update([&](LedgerPages::Header& state) {
    // A header that is gone is not made again from nothing.
    return (losses_ != 0 || pages_.is_own(state)) && !std::exchange(state.is_over, true);
  });
  if (losses_ != 0) pages_.erase_if_retired(end.key(), client_.random());
  is_over_ = has_ended_well_ = true;
}

std::optional<TaskClaim> Ledger::claim_here() {
  using enum Takeovers::Verdict::Action;
  for (;; page_.read()) {
    is_over_ = !pages_.confirm(here_, page_);
    if (is_over_) return std::nullopt;
    pages_.check_no_task_lost();
    const auto [place, verdict] = pick(*page_);
    if (verdict.action == kLeave) return std::nullopt;
    pages_.require_copies(here_);
    pages_.check_not_erased(here_, *page_);
    TaskPage next = *page_;
    next.forget_tries(place);
    next.tries.insert(next.tries.end(), verdict.tries.begin(), verdict.tries.end());
    if (verdict.action == kSetAside) {
      pages_.set_aside(here_ * pages_.page_tasks() + place, page_, std::move(next), verdict.reason);
    } else if (const auto claim = take(place, std::move(next), verdict.action == kTakeListed)) {
      return claim;
    }
  }
}

// Returns nothing if another process came between.
std::optional<TaskClaim> Ledger::take(size_t place, TaskPage next, bool is_listed) {
  constexpr uint64_t kListed = SecondTries::kListed;
  uint64_t id = client_.random();
  if (place < next.slots.size() && next.slots[place].claim != 0) {
    id = (id & ~TaskSlot::kLineBits) | next.slots[place].line();
  }
  const TaskClaim claim{static_cast<int64_t>(here_ * pages_.page_tasks() + place),
                        (id & ~kListed) | (is_listed ? kListed : 0) | 1};
  const bool is_new = next.slots.empty();
  next.confirmation = static_cast<uint8_t>(pages_.page_tasks() + 1);
  next.slots.resize(std::max(next.slots.size(), place + 1));
  next.slots[place] = {TaskSlot::Stage::kClaimed, claim.id, takeovers_.claimant(), lease_ms_};
  try {
    if (is_listed && !takeovers_.second_tries().enter(claim.id, lease_ms_)) return std::nullopt;
    if (!self_.is_rank) client_.held_claims().add(claim.id, page_.key());
    if (!page_.replace(std::move(next))) {
      client_.held_claims().remove(claim.id);
      SecondTries::leave(client_, claim.id);
      return std::nullopt;
    }
  } catch (...) {
    give_back(claim);
    throw;
  }
  if (is_new) busy_pages_met_ = 0;
  has_claimed_here_ = true;
  return claim;
}

std::pair<size_t, Takeovers::Verdict> Ledger::pick(const TaskPage& page) {
  using enum Takeovers::Verdict::Action;
  for (size_t place = 0; place < page.slots.size(); ++place) {
    if (!pages_.has_task(here_, page, place)) continue;
    Takeovers::Verdict verdict = takeovers_.judge(here_ * pages_.page_tasks() + place, page, place);
    if (verdict.action != kLeave) return {place, std::move(verdict)};
  }
  const bool is_anothers = !page.slots.empty() && !has_claimed_here_;
  if (is_anothers && busy_pages_met_ < kLooksForOwnPage && !pages_.grows()) return {};
  for (size_t place = page.slots.size(); place < pages_.tasks_in(here_); ++place) {
    if (pages_.has_task(here_, page, place)) return {place, takeovers_.judge_first_try()};
  }
  return {};
}

// The page is as this handle last saw it, or else unread.
void Ledger::on_page_of(int64_t task, absl::FunctionRef<void(LedgerPages::Page&)> use) {
  const std::scoped_lock lock(mutex_);
  const uint64_t number = task / pages_.page_tasks();
  LedgerPages::Page elsewhere = pages_.page(number);
  use(number == here_ ? page_ : elsewhere);
}

std::optional<Value> Ledger::payload(int64_t task) {
  pages_.check_task(task);
  TaskPage known;
  on_page_of(task, [&](LedgerPages::Page& page) { known.growth = page->growth; });
  return growth_.payload(task, std::move(known));
}

// Returns the slot as it is afterwards. That of a retired ledger is free.
TaskSlot Ledger::change(int64_t task, absl::FunctionRef<bool(TaskSlot&, TaskPage&)> edit,
                        WriteFate* fate) {
  const uint64_t place = task % pages_.page_tasks();
  const auto edit_page = [&](TaskPage& state) {
    pages_.check_size(state);
    if (state.is_closed() || place >= state.slots.size()) return false;
    const bool has_changed = edit(state.slots[place], state);
    if (state.slots[place].is_finished()) state.forget_tries(place);
    return has_changed;
  };
  TaskSlot after;
  on_page_of(task, [&](LedgerPages::Page& page) {
    // Only a write proves that the page was still as this handle last saw it.
    if (!page.update(edit_page, fate)) {
      page.read();
      page.update(edit_page, fate);
    }
    if (place < page->slots.size()) after = page->slots[place];
  });
  return after;
}

bool Ledger::renew(TaskClaim claim) {
  pages_.check_task(claim.task);
  SecondTries::renew(client_, claim.id);
  const auto stands = [&](const TaskSlot& slot) {
    return slot.stage == TaskSlot::Stage::kClaimed && slot.claim == claim.id;
  };
  const TaskSlot found = change(claim.task, [&](TaskSlot& slot, TaskPage&) {
    ++slot.renewals;
    return stands(slot);
  });
  // A task that has only been taken over may yet crash this rank.
  if (found.is_finished()) SecondTries::leave(client_, claim.id);
  return stands(found);
}

// The first result wins, so a takeover never holds a slow task back.
bool Ledger::finish(TaskClaim claim, std::string_view result, bool* is_untold, Payloads more) {
  pages_.check_task(claim.task);
  check_task_bytes(result, "result");
  if (!more.empty()) growth_.check_payloads(more);
  // Threads may share a claim. The later one is then a repeat of the earlier, or comes too late.
  FinishTurns::Turn turn(client_.finish_turns(), claim.id);
  FinishTurns::Record& record = turn.record();
  // A record knows better than the caller, whose claim may be a copy of one that has its answer.
  if (record.is_answered) return false;
  if (is_untold != nullptr && *is_untold && !record.has_failed) {
    turn.note_failure();
    record.first_try = FinishTurns::Record::FirstTry::kElsewhere;
  }
  bool has_tried = false;
  try {
    SecondTries::leave(client_, claim.id);  // The task has run, whatever becomes of its result.
    const bool has_won = decide_finish(claim, {result, more}, record, has_tried);
    record = {.has_failed = record.has_failed, .is_answered = true};
    client_.held_claims().remove(claim.id);
    return has_won;
  } catch (const std::exception&) {
    if (has_tried) turn.note_failure();
    if (is_untold != nullptr) *is_untold = record.is_untold;
    throw;
  }
}

TaskSlot Ledger::read_slot(int64_t task) {
  TaskSlot slot;
  on_page_of(task, [&](LedgerPages::Page& page) {
    pages_.check_size(page.read());
    const uint64_t place = task % pages_.page_tasks();
    if (place < page->slots.size()) slot = page->slots[place];
  });
  return slot;
}

// Two clients may repeat one finish, so a repeat is true only if it signs the slot.
bool Ledger::decide_finish(TaskClaim claim, Yield yield, FinishTurns::Record& record,
                           bool& has_tried) {
  using enum FinishTurns::Record::FirstTry;
  if (client_.has_happened(record.fate)) {
    if (record.is_signed) return true;
    record.first_try = kWon;
  } else if (record.fate.status == Status::kInvalid && !record.is_signed) {
    record.first_try = kUnknown;
  }
  if (record.first_try == kElsewhere && !pages_.note_passed_on(claim.id)) return false;
  LedgerGrowth::Birth birth(growth_, claim.id, yield.more);
  TaskSlot slot;
  try {
    slot = store_result(claim, yield.result, birth, record, has_tried);
  } catch (const LedgerRetired&) {
    return false;  // Its children could get no index, and the task was still open.
  }
  // The page cannot tell, once the ledger is retired.
  if (!slot.has_had(claim.id)) return record.first_try == kWon && !pages_.was_passed_on(claim.id);
  if (!slot.is_finished() || slot.claim != claim.id) return false;
  return record.is_untold ? slot.is_signed_by(client_.signature())
                          : record.fate.status == Status::kOk;
}

// If the delivery fails, the task is still finished, and others deliver the brood.
void Ledger::end_birth(int64_t parent, LedgerGrowth::Birth& birth, const Brood& brood,
                       bool has_won) {
  if (brood.count == 0) return;
  if (!has_won) return birth.drop();
  birth.keep();
  try {
    if (!growth_.deliver(brood)) return;
    on_page_of(parent, [&](LedgerPages::Page& page) { LedgerGrowth::remove(page, brood); });
  } catch (const CallFailed& failed) {
    if (failed.is_interruption) throw_after_write(failed);
  }
}

// Returns the slot as it is afterwards.
TaskSlot Ledger::store_result(TaskClaim claim, std::string_view result, LedgerGrowth::Birth& birth,
                              FinishTurns::Record& record, bool& has_tried) {
  const bool is_apart = result.size() > LedgerPages::kMostBytesInPage;
  // A repeat with another result gets another key, where no write of the first try can replace it.
  const TaskSlot finished{
      .stage = is_apart ? TaskSlot::Stage::kFinishedApart : TaskSlot::Stage::kFinished,
      .claim = claim.id,
      .lease_ms = is_apart ? client_.signature() ^ checksum_of(result) : 0,
      .result = std::string(is_apart ? "" : result)};
  const std::string apart = is_apart ? pages_.result_key(claim.task, finished.result_name()) : "";
  const auto is_open = [&](const TaskSlot& slot) {
    return slot.has_had(claim.id) && !slot.is_finished();
  };
  // If an earlier call with this claim has won, its result must not be overwritten.
  const bool is_prepared = (is_apart || birth.has_tasks()) && is_open(read_slot(claim.task));
  const Brood brood = is_prepared ? birth.prepare() : Brood{};
  if (is_prepared && is_apart) client_.run({Op::kPut, apart, Value::copy_of(result)});
  bool has_finished = false;  // By the last write that was tried.
  const auto finish_slot = [&](TaskSlot& slot, TaskPage& page) {
    has_finished = is_open(slot) && (is_prepared || !birth.has_tasks());
    if (has_finished) {
      slot = finished;
      if (brood.count > 0) page.grow().broods.push_back(brood);
    } else if (slot.claim != claim.id || slot.is_signed() ||
               record.first_try == FinishTurns::Record::FirstTry::kLost) {
      return false;
    }
    record.is_signed = record.is_untold;
    if (record.is_signed) slot.sign(client_.signature());
    return has_tried = true;
  };
  TaskSlot after = change(claim.task, finish_slot, &record.fate);
  if (is_apart &&
      (after.stage != finished.stage || after.result_name() != finished.result_name())) {
    client_.run({Op::kErase, apart});
  }
  end_birth(claim.task, birth, brood, has_finished && record.fate.status == Status::kOk);
  return after;
}

}  // namespace holdfast::core
