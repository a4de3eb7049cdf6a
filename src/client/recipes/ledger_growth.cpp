#include "client/recipes/ledger_growth.h"

#include <algorithm>
#include <bit>

#include "client/recipes/array_head.h"
#include "client/recipes/patient_gets.h"

namespace holdfast::core {
namespace {

constexpr size_t kMostPayloadsInBrood = 32;

}  // namespace

void check_task_bytes(std::string_view bytes, std::string_view what) {
  if (bytes.size() > kMaxValueBytes) {
    throw std::invalid_argument(
        fmt::format("a task's {} has at most 64 MiB; put a larger one as an array", what));
  }
  if (ArrayHead::names_chunks(bytes)) {
    throw std::invalid_argument(fmt::format(
        "the {0} is only the head of an array above 8 MiB, without its elements; keep the array "
        "under a key of its own, and give that key as the {0}",
        what));
  }
}

LedgerGrowth::Birth::~Birth() {
  try {
    if (first_) leave_to_repeat(*first_);
  } catch (const std::exception&) {
    return;  // The repeat reserves others.
  }
}

// A repeat with other payloads gets other indices, as the failed call's puts may yet happen.
SecretHash LedgerGrowth::Birth::hash() const {
  SecretHash hash = secret_hash_of({growth_.pages_.extent_key(), std::to_string(claim_)});
  for (const std::string_view payload : payloads_) {
    hash = secret_hash_of({{reinterpret_cast<const char*>(hash.data()), hash.size()}, payload});
  }
  return hash;
}

void LedgerGrowth::Birth::leave_to_repeat(uint64_t first) {
  const ReserveAccess access(Need::kVital);
  growth_.client_.untold_appends().add(hash(), {.number = static_cast<int64_t>(first)});
}

bool LedgerGrowth::Birth::is_small(size_t index) const {
  return index < kMostPayloadsInBrood && payloads_[index].size() <= LedgerPages::kMostBytesInPage;
}

void LedgerGrowth::Birth::on_large_payloads(Op op, uint64_t first) {
  constexpr size_t kMostBytesUnderWay = size_t{64} << 20;
  std::vector<size_t> large;
  size_t largest = 1;
  for (size_t index = 0; index < payloads_.size(); ++index) {
    if (!is_small(index)) large.push_back(index);
    largest = std::max(largest, payloads_[index].size());
  }
  if (large.empty()) return;
  growth_.client_.run_all(
      large.size(), std::clamp<size_t>(kMostBytesUnderWay / largest, 1, kSmallCallWindow),
      [&](size_t index) {
        return Call{op, growth_.payload_key(first + large[index]),
                    op == Op::kPut ? Value::copy_of(payloads_[large[index]]) : Value{}};
      },
      [](size_t, Outcome&&) {});
}

Brood LedgerGrowth::Birth::prepare() {
  if (!has_tasks()) return {};
  const std::optional<WriteFate> earlier = growth_.client_.untold_appends().take(hash());
  first_ = earlier ? earlier->number : growth_.reserve(payloads_.size(), claim_ == 0);
  try {
    on_large_payloads(Op::kPut, *first_);
  } catch (const CallFailed& failed) {
    // A finish has settled its earlier tries, so no page names these. An add has not.
    if (claim_ != 0 && failed.outcome.status == Status::kFull)
      on_large_payloads(Op::kErase, *first_);
    throw;
  }
  Brood brood{*first_, payloads_.size()};
  for (size_t index = 0; index < std::min(payloads_.size(), kMostPayloadsInBrood); ++index) {
    brood.payloads.push_back(is_small(index) ? SmallPayload(payloads_[index]) : std::nullopt);
  }
  return brood;
}

void LedgerGrowth::Birth::drop() {
  if (const auto first = std::exchange(first_, std::nullopt)) on_large_payloads(Op::kErase, *first);
}

void LedgerGrowth::check_grows(std::string_view verb) const {
  if (client_.is_snapshot()) {
    throw std::invalid_argument("a snapshot's ledger cannot be changed; restore it into a job");
  }
  if (pages_.grows()) return;
  throw std::invalid_argument(
      fmt::format("the ledger {:?} has a fixed count, so it {}; open a ledger that grows",
                  pages_.name(), verb));
}

void LedgerGrowth::check_payloads(Payloads payloads) const {
  check_grows("takes no more tasks");
  if (payloads.size() > kMostChildren) {
    throw std::invalid_argument(fmt::format(
        "a finish adds at most {} tasks, not {}; add a few that each add a part of the others",
        kMostChildren, payloads.size()));
  }
  for (const std::string_view payload : payloads) check_task_bytes(payload, "payload");
}

std::string LedgerGrowth::payload_key(uint64_t task) const {
  return pages_.key_of(fmt::format("{}{}", LedgerPages::kPayloadFolder, task));
}

// Retiring and erasing take the counter, and a late process must not begin it again.
LedgerPages::Extent LedgerGrowth::extend(int64_t amount) {
  const int64_t counter =
      client_.run({Op::kAdd, pages_.extent_key(), {}, static_cast<uint64_t>(amount)}).number;
  if (counter == amount) {
    if (pages_.erase_if_retired(pages_.extent_key(), client_.random())) pages_.throw_retired();
    pages_.check_not_erased();
  }
  pages_.check_no_task_lost();
  const LedgerPages::Extent extent = pages_.note_extent(counter);
  if (extent.is_sealed) is_sealed_ = true;
  return extent;
}

uint64_t LedgerGrowth::reserve(uint64_t count, bool minds_seal) {
  if (minds_seal && is_sealed_) throw_sealed();
  const LedgerPages::Extent extent = extend(static_cast<int64_t>(count));
  if (minds_seal && extent.is_sealed) throw_sealed();
  return extent.tasks - count;
}

void LedgerGrowth::throw_sealed() {
  pages_.check_in_use();
  throw std::invalid_argument(fmt::format(
      "the ledger {:?} is sealed, so the task was not added; only a finish can add more now",
      pages_.name()));
}

void LedgerGrowth::seal() {
  check_grows("needs no seal");
  if (pages_.read_extent().is_sealed) {
    is_sealed_ = true;
    return;
  }
  try {
    extend(LedgerPages::kMostTasks);
  } catch (const LedgerRetired&) {
    return;  // It takes no task either.
  }
}

// Returns false if the ledger is retired.
bool LedgerGrowth::change(uint64_t number, LedgerPages::Page& page,
                          absl::FunctionRef<bool(PageGrowth&)> edit) {
  for (uint32_t conflicts = 0;; ++conflicts) {
    if (!pages_.confirm(number, page)) return false;
    if (!page->is_confirmed()) {
      pages_.require_copies(number);
      pages_.check_not_erased();
    }
    TaskPage next = *page;
    if (!edit(next.grow())) return true;
    next.confirmation = static_cast<uint8_t>(pages_.page_tasks() + 1);
    const Time began = client_.now();
    if (page.replace(std::move(next))) return true;
    page.back_off(began, conflicts);
    page.read();
  }
}

int64_t LedgerGrowth::add(std::string_view payload) {
  check_payloads({&payload, 1});
  Birth birth(*this, 0, {&payload, 1});
  const Brood brood = birth.prepare();
  const uint64_t number = brood.first / pages_.page_tasks();
  const auto place = static_cast<uint8_t>(brood.first % pages_.page_tasks());
  LedgerPages::Page page = pages_.page(number);
  page.read();
  const bool is_in_use = change(number, page, [&](PageGrowth& growth) {
    return !growth.is_fenced && growth.add(place, brood.payloads[0]);
  });
  if (is_in_use && page->has_added(place)) {
    birth.keep();
    return static_cast<int64_t>(brood.first);
  }
  birth.drop();
  if (!is_in_use) pages_.throw_retired();
  throw_sealed();
}

void LedgerGrowth::give_back(std::string_view payload, int64_t task) {
  Birth(*this, 0, {&payload, 1}).leave_to_repeat(task);
}

uint64_t LedgerGrowth::count_delivered(const Brood& brood, uint64_t known) {
  for (uint64_t most = brood.count; known < most;) {
    const uint64_t middle = known + (most - known) / 2;
    const uint64_t task = brood.first + middle;
    if (pages_.page(task / pages_.page_tasks()).read().has_added(task % pages_.page_tasks())) {
      known = middle + 1;
    } else {
      most = middle;
    }
  }
  return known;
}

bool LedgerGrowth::deliver(const Brood& brood, uint64_t known) {
  const uint64_t size = pages_.page_tasks();
  const uint64_t end = brood.first + brood.count;
  for (uint64_t number = (brood.first + known) / size; number * size < end; ++number) {
    LedgerPages::Page page = pages_.page(number);
    page.read();
    const auto add_children = [&](PageGrowth& growth) {
      const size_t before = growth.added.size();
      for (uint64_t task = std::max(brood.first, number * size);
           task < std::min(end, (number + 1) * size); ++task) {
        const uint64_t index = task - brood.first;
        growth.add(task % size,
                   index < brood.payloads.size() ? brood.payloads[index] : std::nullopt);
      }
      return growth.added.size() != before;
    };
    if (!change(number, page, add_children)) return false;
  }
  return true;
}

void LedgerGrowth::remove(LedgerPages::Page& page, const Brood& delivered) {
  if (page.version() == 0) page.read();
  page.update([&](TaskPage& state) {
    return std::erase_if(state.grow().broods,
                         [&](const Brood& each) { return each.first == delivered.first; }) > 0;
  });
}

std::optional<Value> LedgerGrowth::payload(uint64_t task, TaskPage page) {
  if (task < pages_.first_tasks()) return Value{};
  const auto place = static_cast<uint8_t>(task % pages_.page_tasks());
  if (!page.has_added(place)) page = pages_.page(task / pages_.page_tasks()).read();
  if (page.is_closed()) pages_.throw_retired();
  if (!page.has_added(place)) {
    pages_.check_in_use();
    return std::nullopt;
  }
  if (const SmallPayload& small = *page.grow().find(place)) return Value::copy_of(*small);
  Outcome got;
  get_patiently(
      client_, 1, 1,
      [&](size_t) {
        return Call{Op::kGet, payload_key(task)};
      },
      [&](size_t, Outcome&& outcome) { got = std::move(outcome); });
  if (got.status == Status::kOk) return std::move(got.value);
  if (pages_.page(task / pages_.page_tasks()).read().is_closed()) pages_.throw_retired();
  pages_.check_in_use();
  throw_missing(fmt::format("the payload of task {} of the ledger {:?}", task, pages_.name()));
}

// Whether only the finish of another page's task, or putting a failed one back, can give it work.
bool LedgerGrowth::is_at_rest(uint64_t number, LedgerPages::Page& page, uint64_t tasks) {
  const uint64_t places = std::min(pages_.page_tasks(), tasks - number * pages_.page_tasks());
  const auto count_tasks = [&] {
    uint64_t count = 0;
    for (size_t place = 0; place < pages_.page_tasks(); ++place) {
      count += pages_.has_task(number, *page, place) ? 1 : 0;
    }
    return count;
  };
  const auto is_idle = [&] {
    return !page->is_closed() && !page->has_broods() && page->settled() == count_tasks();
  };
  page.read();
  if (!is_idle()) return false;
  if (count_tasks() == places) return true;
  const auto fence = [](PageGrowth& growth) { return !std::exchange(growth.is_fenced, true); };
  return change(number, page, fence) && is_idle();
}

// The order matters: a child's index is above its parent's.
std::optional<FailedEnd> LedgerGrowth::find_end(uint64_t losses, uint64_t& first_open) {
  const LedgerPages::Extent extent = pages_.read_extent();
  if (!extent.is_sealed) {
    pages_.check_not_erased();  // An erasure ends no wait.
    return std::nullopt;
  }
  const uint64_t count = pages_.pages_for(extent.tasks);
  FailedEnd end;
  DoneTree tree = pages_.done(losses);
  for (auto number = tree.first_unmarked({first_open, count}); number;
       number = tree.first_unmarked({*number + 1, count})) {
    LedgerPages::Page page = pages_.page(*number);
    if (!is_at_rest(*number, page, extent.tasks)) return std::nullopt;
    const uint64_t failed = page->failed_places();
    if (failed != 0 && end.count == 0) {
      end = {*number * pages_.page_tasks() + std::countr_zero(failed), 0, page.version()};
    }
    end.count += std::popcount(failed);
    // Only a task on this page or an earlier one could still fill its unused places.
    if (end.count == 0 && *number < extent.tasks / pages_.page_tasks()) first_open = *number + 1;
  }
  // A task that was finished meanwhile may have children beyond those pages.
  const bool is_unchanged = pages_.read_extent().tasks == extent.tasks;
  pages_.check_no_task_lost();
  return is_unchanged ? std::optional(end) : std::nullopt;
}

}  // namespace holdfast::core
