#include "client/recipes/ledger_pages.h"

#include <algorithm>
#include <bit>
#include <map>
#include <span>

#include "base/counter.h"
#include "client/recipes/hidden_keys.h"

namespace holdfast::core {
namespace {

constexpr uint64_t kMostPageTasks = 32;
// Where tasks are added, all idle processes come to the same page.
constexpr uint64_t kGrowingPageTasks = 8;
constexpr uint64_t kLeastGrowingSeals = 32;
constexpr uint64_t kPagesPerRank = 4;  // In a small ledger, so that few ranks share a page.
constexpr uint64_t kPagesAskedForSize = 128;
constexpr uint64_t kPagesPerSeal = 32;
constexpr uint64_t kMostSeals = 1024;

// The ledgers of earlier releases have no ID.
std::string key_with_id(std::string_view name, uint64_t id, std::string_view rest) {
  return hidden_key(name, id == 0 ? std::string(rest) : fmt::format("{:x}/{}", id, rest));
}

// The first release's pages do not say their size. But none has more slots than tasks, and one that
// is marked as done has a slot for each.
std::vector<uint64_t> sizes_that_fit(const std::map<uint64_t, TaskPage>& pages,
                                     const std::vector<uint64_t>& unmarked, uint64_t tasks) {
  std::vector<uint64_t> sizes;
  const uint64_t most = std::clamp<uint64_t>(tasks / kPagesPerRank, 1, kMostPageTasks);
  for (uint64_t size = 1; size <= most; ++size) {
    const auto fits = [&](const auto& entry) {
      const auto& [number, page] = entry;
      const uint64_t room = std::min(size, tasks - std::min(tasks, number * size));
      const bool is_done = std::ranges::count(unmarked, number) == 0;
      return is_done ? page.slots.size() == room : page.slots.size() <= room;
    };
    if (std::ranges::all_of(pages, fits)) sizes.push_back(size);
  }
  return sizes;
}

}  // namespace

uint64_t TaskPage::finished() const {
  return is_closed() ? slots[0].renewals : std::ranges::count_if(slots, &TaskSlot::is_finished);
}

uint64_t TaskPage::failed_places() const {
  if (is_closed()) return slots[0].lease_ms;
  uint64_t mask = 0;
  for (size_t place = 0; place < slots.size(); ++place) {
    if (slots[place].has_failed()) mask |= uint64_t{1} << place;
  }
  return mask;
}

uint64_t TaskPage::settled() const { return finished() + std::popcount(failed_places()); }

LedgerPages::LedgerPages(Client& client, const std::string& name, int64_t tasks, bool grows)
    : client_(client),
      name_(name),
      shape_(agree_on_shape(client, name, tasks, grows, has_made_header_)),
      prefix_(key_with_id(name, shape_.id, "tasks/")) {
  if (has_made_header_ || shape_.id == 0) offer_copies();
}

LedgerPages::Header LedgerPages::agree_on_shape(Client& client, const std::string& name,
                                                int64_t tasks, bool grows, bool& has_made_header) {
  check_name(name, "a ledger");
  if (tasks < 0 || tasks > kMostTasks) {
    throw std::invalid_argument(
        fmt::format("a ledger has 0 to {} tasks, not {}", kMostTasks, tasks));
  }
  SharedRecord<Header> header(client, hidden_key(name, "ledger"));
  Header shape = header.read();
  if (!client.is_snapshot()) {
    const auto make = [&](Header& state) {
      if (state.page_tasks != 0) return false;
      state = make_header(client, name, tasks, grows);
      state.has_copies = false;  // The reset that took it has taken some of those too.
      return true;
    };
    const bool may_be_lost = shape.page_tasks == 0 && client.crew()->last_reset() != 0;
    has_made_header = may_be_lost ? update_lost_header(header, make) : header.update(make);
    shape = *header;
  } else if (shape.page_tasks == 0) {
    shape = find_copy(client, name).value_or(Header{});
    if (shape.page_tasks == 0) {
      check_never_retired(*client.crew(), name);
      throw std::invalid_argument(fmt::format("the snapshot has no ledger {:?}", name));
    }
  }
  if (shape.grows_since.has_value() != grows) {
    throw std::invalid_argument(
        fmt::format("the ledger {:?} was made {}; open it as that, or give a new ledger a new name",
                    name, grows ? "with a fixed count" : "as one that grows"));
  }
  if (std::cmp_not_equal(shape.tasks, tasks)) {
    throw std::invalid_argument(
        fmt::format("the ledger {:?} {} {} tasks, not {}; give a new ledger a new name", name,
                    grows ? "began with" : "has", shape.tasks, tasks));
  }
  return shape;
}

// A blank one is made first, so that the write fails if the ledger is erased after the copies were
// read.
bool LedgerPages::update_lost_header(SharedRecord<Header>& header,
                                     absl::FunctionRef<bool(Header&)> change) {
  const auto or_blank = [&](Header& state) { return header.version() == 0 || change(state); };
  while (header.update(or_blank)) {
    if (header->page_tasks != 0) return true;
  }
  return false;
}

// Pages that fit several sizes do not say whose results they have. So their tasks count as lost,
// and are run again under a new ID.
LedgerPages::Header LedgerPages::make_header(Client& client, const std::string& name,
                                             uint64_t tasks, bool grows) {
  Header made{.tasks = tasks, .id = client.random()};
  made.page_tasks =
      std::clamp<uint64_t>(tasks / client.crew()->all_ranks() / kPagesPerRank, 1, kMostPageTasks);
  if (grows) {
    made.page_tasks = kGrowingPageTasks;
    made.grows_since = client.crew()->last_reset();
  }
  if (client.crew()->last_reset() != 0) {
    const std::optional<Header> copy = find_copy(client, name);
    if (copy && copy->page_tasks != 0) return *copy;
    const std::vector<uint64_t> sizes = sizes_of_pages_left(client, name, tasks);
    if (copy && sizes.size() > 1) throw_missing(fmt::format("the count of the ledger {:?}", name));
    if (!copy && sizes.empty()) check_never_retired(*client.crew(), name);
    if (copy || sizes.size() == 1) made.id = 0;
    if (made.id != 0) made.stood_after = client.crew()->last_reset();
    if (sizes.size() == 1) made.page_tasks = sizes[0];
  }
  made.seals = std::clamp<uint64_t>(tasks / made.page_tasks / kPagesPerSeal,
                                    grows ? kLeastGrowingSeals : 1, kMostSeals);
  return made;
}

// A retired ledger has only its header and these seals. None was found, which shows that the name
// is free only if one of them would have outlived every reset.
void LedgerPages::check_never_retired(const Crew& crew, const std::string& name) {
  if (!crew.was_reset(hidden_key(name, "ledger"))) return;
  for (uint64_t seal = 0; seal < kSealsWithCopy; ++seal) {
    if (!crew.was_reset(seal_key(name, 0, seal))) return;
  }
  throw CallFailed({.status = Status::kUnavailable, .is_lost = true},
                   fmt::format("`recover --reset-lost` has erased all that would show whether the "
                               "ledger {:?} was retired; if it is new, give it another name",
                               name));
}

// A reset may have taken the header of a ledger with no ID, that a job of another size made.
std::vector<uint64_t> LedgerPages::sizes_of_pages_left(Client& client, const std::string& name,
                                                       uint64_t tasks) {
  std::map<uint64_t, TaskPage> left;
  const auto page_at = [&](size_t number) {
    return Page(client, hidden_key(name, fmt::format("tasks/{}", number)));
  };
  client.run_all(
      kPagesAskedForSize, kPagesAskedForSize,
      [&](size_t number) {
        return Call{Op::kGet, page_at(number).key()};
      },
      [&](size_t number, Outcome&& outcome) {
        TaskPage page = page_at(number).adopt(outcome);
        if (page.is_confirmed()) left[number] = std::move(page);
      });
  if (left.empty()) return {};
  uint64_t size = 0;
  for (const auto& [number, page] : left) size = std::max(size, page.page_tasks());
  if (size != 0) return {size};
  DoneTree done(client, hidden_key(name, "tasks/"), kPagesAskedForSize, {});
  return sizes_that_fit(left, done.all_unmarked(), tasks);
}

uint64_t LedgerPages::tasks_in(uint64_t page) const {
  return grows() ? page_tasks() : std::min(page_tasks(), shape_.tasks - page * page_tasks());
}

LedgerPages::Extent LedgerPages::read_extent() {
  if (!grows()) return {shape_.tasks, true};
  const Outcome got = client_.get(extent_key());
  if (got.status != Status::kOk || got.value.size() != kCounterBytes) return {shape_.tasks};
  return note_extent(read_counter(got.value), got.version);
}

// Its low bits count the reserved indices, and the others the calls that sealed it.
LedgerPages::Extent LedgerPages::note_extent(int64_t counter, Version version) {
  const Extent extent{shape_.tasks + counter % kMostTasks, counter >= kMostTasks, version};
  for (uint64_t known = known_tasks_; known < extent.tasks;) {
    known_tasks_.compare_exchange_weak(known, extent.tasks);
  }
  return extent;
}

bool LedgerPages::may_have_lost_tasks() const {
  return grows() && last_reset() != shape_.grows_since;
}

void LedgerPages::check_no_task_lost() const {
  if (may_have_lost_tasks()) throw_lost_tasks();
}

// The counts of a ledger that was retired before the reset still stand.
void LedgerPages::check_total() {
  if (!may_have_lost_tasks()) return;
  const Retirement retired = retirement();
  if (!retired.is_final() || retired.has_lost_tasks) throw_lost_tasks();
}

void LedgerPages::throw_lost_tasks() const {
  throw CallFailed(
      {.status = Status::kUnavailable, .is_lost = true},
      fmt::format("`recover --reset-lost` may have erased tasks that were added to the "
                  "ledger {:?}; resume from a snapshot, or begin a new ledger",
                  name_));
}

void LedgerPages::check_in_use() {
  if (retirement().is_final()) throw_retired();
  check_no_task_lost();
}

LedgerPages::Page LedgerPages::page(uint64_t number) const {
  return {client_, fmt::format("{}{}", prefix_, number)};
}

std::string LedgerPages::result_key(uint64_t task, uint64_t name) const {
  return fmt::format("{}{}{}/{:x}", prefix_, kResultFolder, task, name);
}

std::string LedgerPages::summary_prefix(uint64_t losses) const {
  return losses == 0 ? prefix_ : fmt::format("{}reset/{:x}/{}/", prefix_, losses, page_tasks());
}

std::string LedgerPages::seat_key(uint64_t losses, uint64_t width, uint64_t number) const {
  return fmt::format("{}{}{}/{}", summary_prefix(losses), kSeatFolder, width, number);
}

DoneTree LedgerPages::done(uint64_t losses) {
  return {client_, summary_prefix(losses), grows() ? pages_for(2 * kMostTasks) : count(),
          [this](const std::string& key) { erase_if_retired(key, client_.random()); }};
}

std::vector<uint64_t> LedgerPages::unmarked(uint64_t losses) {
  read_extent();
  return done(losses).all_unmarked(count());
}

SharedRecord<LedgerPages::Header> LedgerPages::end(uint64_t losses) const {
  return losses == 0 ? header() : SharedRecord<Header>(client_, summary_prefix(losses) + "end");
}

bool LedgerPages::is_over(SharedRecord<Header>& end) {
  return end.read().is_over || (end.key() != header().key() && retirement().is_sealed);
}

// Retiring lists the keys after it has written the seals, so it finds each note that met no seal.
bool LedgerPages::note_passed_on(uint64_t claim) {
  const std::string key = passed_on_prefix() + std::to_string(claim);
  client_.run({Op::kPut, key});
  return !erase_if_retired(key, claim);
}

bool LedgerPages::was_passed_on(uint64_t claim) {
  return client_.get(passed_on_prefix() + std::to_string(claim)).status == Status::kOk ||
         std::ranges::count(retirement().passed_on, claim) > 0;
}

LedgerPages::Retirement LedgerPages::retirement() {
  Retirement found;
  const auto take_counts = [&](const Header& from) {
    if (!from.finished_when_retired) return;
    found.is_sealed = true;
    found.finished = from.finished_when_retired;
    found.has_lost_tasks = from.grows_since == kHadLostTasks;
    found.failed = from.failed_when_retired;
    found.passed_on = from.passed_on_when_retired;
  };
  take_counts(read_own_header());
  if (found.finished || losses() == 0) return found;
  client_.run_all(
      kSealsWithCopy, kSealsWithCopy,
      [&](size_t index) {
        return Call{Op::kGet, seal_key(name_, shape_.id, index)};
      },
      [&](size_t, Outcome&& seal) {
        if (!is_own_copy(seal)) return;
        found.is_sealed = true;
        const Header copy = copy_in(seal).value();
        found.has_lost_count |= copy.page_tasks == 0;
        take_counts(copy);
      });
  found.has_lost_count &= !found.finished;
  return found;
}

bool LedgerPages::is_sealed(uint64_t number) {
  number %= shape_.seals;
  const Outcome seal = client_.get(seal_key(name_, shape_.id, number));
  if (number < kSealsWithCopy ? is_own_copy(seal) : seal.status == Status::kOk) return true;
  const uint64_t known = losses();
  if (known == unsealed_after_) return false;
  if (retirement().is_sealed) return true;
  unsealed_after_ = known;
  return false;
}

uint64_t LedgerPages::losses() const { return client_.crew()->losses(); }

SharedRecord<LedgerPages::Header> LedgerPages::header() const {
  return {client_, hidden_key(name_, "ledger")};
}

// Those with a copy must be found by a process that does not know the ID.
std::string LedgerPages::seal_key(const std::string& name, uint64_t id, uint64_t number) {
  return key_with_id(name, number < kSealsWithCopy ? 0 : id, fmt::format("retired/{}", number));
}

void LedgerPages::check_task(int64_t task) const {
  if (task >= 0 && (grows() || std::cmp_less(task, shape_.tasks))) return;
  if (grows())
    throw std::invalid_argument(fmt::format("there is no task {}; tasks count from 0", task));
  throw std::invalid_argument(
      fmt::format("there is no task {}; the ledger has {}, counted from 0", task, shape_.tasks));
}

void LedgerPages::check_size(const TaskPage& page) const {
  if (page.page_tasks() == 0 || page.page_tasks() == page_tasks()) return;
  throw_missing(fmt::format("the first header of the ledger {:?}", name_));
}

bool LedgerPages::erase_if_retired(const std::string& key, uint64_t number) {
  if (!is_sealed(number)) return false;
  client_.run({Op::kErase, key});
  return true;
}

// Only a look after the key exists is safe, as this process may be paused at any point before.
bool LedgerPages::confirm(uint64_t number, Page& page) {
  while (page.version() == 0 && !page.replace({})) page.read();
  check_size(*page);
  if (page->is_confirmed() || page->is_closed()) return page->is_confirmed();
  if (!is_sealed(number)) return true;
  // Another process may have passed the seal, and finished a task in it since.
  static_cast<void>(page.erase());
  return false;
}

std::vector<size_t> LedgerPages::lost_results(uint64_t number, const TaskPage& page) {
  std::vector<size_t> lost;
  for (size_t place = 0; place < page.slots.size(); ++place) {
    const TaskSlot& slot = page.slots[place];
    if (slot.stage != TaskSlot::Stage::kFinishedApart) continue;
    try {
      const std::string key = result_key(number * page_tasks() + place, slot.result_name());
      if (client_.get(key).status == Status::kOk) continue;
    } catch (const CallFailed& failed) {
      // A reset is counted before it erases the lost blocks.
      if (!failed.outcome.is_lost) throw;
    }
    lost.push_back(place);
  }
  return lost;
}

void LedgerPages::reopen_lost(uint64_t number, Page& page) {
  if (grows()) return;  // A second run would add the task's children again.
  page.read();
  page.update([&](TaskPage& state) {
    const std::vector<size_t> lost = lost_results(number, state);
    if (lost.empty() || retirement().is_final()) return false;
    for (const size_t place : lost) state.slots[place] = {};
    return true;
  });
}

void LedgerPages::throw_retired() const {
  throw LedgerRetired(fmt::format(
      "the ledger {:?} is retired, so its tasks and results are erased; a process that comes this "
      "late should skip the work that needed them",
      name_));
}

uint64_t LedgerPages::progress() {
  const uint64_t finished = finished_of_known();
  check_total();
  return finished;
}

uint64_t LedgerPages::finished_of_known() {
  while (true) {
    const uint64_t before = losses();
    const uint64_t finished = count_finished(before);
    // Read last, since the pages mean nothing once their erasure has begun.
    const Retirement retired = retirement();
    if (retired.finished) return *retired.finished;
    if (retired.has_lost_count) throw_missing(fmt::format("the count of the ledger {:?}", name_));
    if (losses() == before) return finished;
  }
}

uint64_t LedgerPages::count_finished(uint64_t losses) {
  const uint64_t pages = pages_for(read_extent().tasks);
  uint64_t finished = grows() ? pages * page_tasks() : shape_.tasks;
  read_pages(done(losses).all_unmarked(pages), [&](uint64_t number, const TaskPage& state) {
    finished -= tasks_in(number) - state.finished();
    if (losses != 0) finished -= lost_results(number, state).size();
  });
  return finished;
}

void LedgerPages::read_pages(std::span<const uint64_t> numbers,
                             absl::FunctionRef<void(uint64_t, const TaskPage&)> visit) {
  for (size_t first = 0; first < numbers.size(); first += kSmallCallWindow) {
    const auto some = numbers.subspan(first, std::min(kSmallCallWindow, numbers.size() - first));
    std::vector<TaskPage> states(some.size());
    client_.run_all(
        some.size(), kSmallCallWindow,
        [&](size_t index) {
          return Call{Op::kGet, page(some[index]).key()};
        },
        [&](size_t index, Outcome&& outcome) { states[index] = page(some[index]).adopt(outcome); });
    for (size_t index = 0; index < some.size(); ++index) {
      check_size(states[index]);
      visit(some[index], states[index]);
    }
  }
}

}  // namespace holdfast::core
