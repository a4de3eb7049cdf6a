#include "recipes/ledger.h"

#include <algorithm>

namespace holdfast::core {
namespace {

constexpr size_t kMostResultBytesInPage = 64;
constexpr size_t kMostSightings = 65536;
// A process looks at so many random pages for one of its own, before it shares another's.
constexpr uint32_t kLooksForOwnPage = 3;
// With nothing to claim, a process reads so many pages between pauses. Thousands may be idle.
constexpr uint32_t kPagesPerSearch = 8;
constexpr Duration kFirstPause = milliseconds(5);
constexpr Duration kLongestPause = milliseconds(500);
// At the end all ranks are idle, and read the same few keys. So in a larger job each pause is
// longer by a random factor, which keeps their searches to 2,000 a second in all.
constexpr uint32_t kRanksPerPauseFactor = 500;

}  // namespace

Ledger::Ledger(Client& client, const std::string& name, int64_t tasks, Duration lease)
    : client_(client),
      pages_(client, name, tasks),
      lease_(lease),
      self_(client.self()),
      most_pause_factor_(std::max(client.crew()->size() / kRanksPerPauseFactor, 1U)),
      header_(pages_.header()),
      is_over_(tasks == 0 || header_.read().is_over),
      page_(pages_.page(0)) {
  if (is_over_) return;
  here_ = self_.is_rank ? pages_.count() * self_.member.rank.value / client.crew()->size()
                        : client.random() % pages_.count();
  page_ = pages_.page(here_);
}

std::optional<TaskClaim> Ledger::claim() {
  for (uint32_t pauses = 0;; ++pauses) {
    std::unique_lock lock(mutex_);
    if (const auto found = search(); found || is_over_) return found;
    const Client::Watch end{header_.key(), header_.version()};
    lock.unlock();
    const auto factor = static_cast<int>(1 + client_.random() / 2 % most_pause_factor_);
    const Duration pause = factor * doubled(kFirstPause, pauses, kLongestPause);
    const auto changed = client_.await({&end, 1}, client_.now() + pause, [] { return false; });
    lock.lock();
    if (changed) is_over_ |= header_.adopt(changed->second).is_over;
    if (!is_over_) page_.read();
  }
}

std::optional<TaskClaim> Ledger::search() {
  for (uint32_t fruitless = 0; !is_over_ && fruitless < kPagesPerSearch; ++fruitless) {
    if (const auto found = claim_here(); found || is_over_) return found;
    const bool is_finished = std::cmp_equal(
        std::ranges::count_if(page_->slots, &TaskSlot::is_finished), pages_.tasks_in(here_));
    if (is_finished && pages_.done().mark(here_)) {
      announce_end();
      break;
    }
    // Neighbours that each took the next page would trail each other for good.
    const bool jumps = !is_finished && !has_claimed_here_ && ++busy_pages_met_ <= kLooksForOwnPage;
    const uint64_t before = here_;
    if (!move_on(jumps ? client_.random() % pages_.count() : here_ + 1)) announce_end();
    if (!jumps && here_ == before) break;
  }
  return std::nullopt;
}

bool Ledger::move_on(uint64_t from) {
  std::optional<uint64_t> next = pages_.done().next_unmarked(from);
  if (!next) next = pages_.done().next_unmarked(0);
  if (!next) return false;
  LedgerPages::Page page = pages_.page(*next);
  page.read();
  here_ = *next;
  page_ = std::move(page);
  has_claimed_here_ = false;
  return true;
}

void Ledger::announce_end() {
  header_.read();
  header_.update([](LedgerPages::Header& state) { return !std::exchange(state.is_over, true); });
  is_over_ = true;
}

std::optional<TaskClaim> Ledger::claim_here() {
  for (const uint64_t id = client_.random();; page_.read()) {
    is_over_ = !pages_.confirm(here_, page_);
    const std::optional<size_t> place = is_over_ ? std::nullopt : pick(*page_);
    if (!place) return std::nullopt;
    TaskPage next = *page_;
    const bool is_new = next.slots.empty();
    next.is_confirmed = true;
    next.slots.resize(std::max(next.slots.size(), *place + 1));
    next.slots[*place] = {TaskSlot::Stage::kClaimed, id, self_,
                          static_cast<uint64_t>(std::chrono::ceil<milliseconds>(lease_).count())};
    if (!page_.replace(std::move(next))) continue;
    if (is_new) busy_pages_met_ = 0;
    has_claimed_here_ = true;
    return TaskClaim{static_cast<int64_t>(here_ * pages_.page_tasks() + *place), id};
  }
}

std::optional<size_t> Ledger::pick(const TaskPage& page) {
  for (size_t place = 0; place < page.slots.size(); ++place) {
    const uint64_t task = here_ * pages_.page_tasks() + place;
    if (page.slots[place].is_finished()) {
      sightings_.erase(task);
    } else if (is_abandoned(task, page.slots[place])) {
      return place;
    }
  }
  const bool is_anothers = !page.slots.empty() && !has_claimed_here_;
  if (is_anothers && busy_pages_met_ < kLooksForOwnPage) return std::nullopt;
  if (page.slots.size() == pages_.tasks_in(here_)) return std::nullopt;
  return page.slots.size();
}

bool Ledger::is_abandoned(uint64_t task, const TaskSlot& slot) {
  if (client_.crew()->has_stopped(slot.owner)) return true;
  if (sightings_.size() >= kMostSightings) sightings_.clear();
  Sighting& seen = sightings_[task];
  const Time now = client_.now();
  if (seen.claim != slot.claim || seen.renewals != slot.renewals) {
    seen = {slot.claim, slot.renewals, now};
  }
  return std::cmp_greater_equal((now - seen.since) / milliseconds(1), slot.lease_ms);
}

// Returns the slot as it is afterwards. That of a retired ledger is free.
TaskSlot Ledger::change(int64_t task, absl::FunctionRef<bool(TaskSlot&)> edit) {
  const std::scoped_lock lock(mutex_);
  const uint64_t number = task / pages_.page_tasks();
  const uint64_t place = task % pages_.page_tasks();
  LedgerPages::Page elsewhere = pages_.page(number);
  LedgerPages::Page& page = number == here_ ? page_ : elsewhere;
  if (place >= page->slots.size()) page.read();
  page.update(
      [&](TaskPage& state) { return place < state.slots.size() && edit(state.slots[place]); });
  return place < page->slots.size() ? page->slots[place] : TaskSlot{};
}

bool Ledger::renew(TaskClaim claim) {
  pages_.check_task(claim.task);
  const auto stands = [&](const TaskSlot& slot) {
    return slot.stage == TaskSlot::Stage::kClaimed && slot.claim == claim.id;
  };
  return stands(change(claim.task, [&](TaskSlot& slot) {
    ++slot.renewals;
    return stands(slot);
  }));
}

// The first result wins, so a takeover never holds a slow task back.
bool Ledger::finish(TaskClaim claim, std::string_view result) {
  pages_.check_task(claim.task);
  if (result.size() > kMaxValueBytes) {
    throw std::invalid_argument("a task's result has at most 64 MiB; put a larger one as an array");
  }
  const bool is_apart = result.size() > kMostResultBytesInPage;
  const std::string apart = is_apart ? pages_.result_key(claim.task, claim.id) : "";
  if (is_apart) client_.run({Op::kPut, apart, Value::copy_of(result)});
  const TaskSlot after = change(claim.task, [&](TaskSlot& slot) {
    if (slot.is_finished()) return false;
    slot = {.stage = is_apart ? TaskSlot::Stage::kFinishedApart : TaskSlot::Stage::kFinished,
            .claim = claim.id,
            .result = std::string(is_apart ? "" : result)};
    return true;
  });
  const bool has_won = after.is_finished() && after.claim == claim.id;
  if (is_apart && !has_won) client_.run({Op::kErase, apart});
  return has_won;
}

}  // namespace holdfast::core
