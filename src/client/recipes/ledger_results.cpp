// Reading the results of a ledger's tasks.
#include <algorithm>
#include <numeric>

#include "client/recipes/ledger_pages.h"
#include "client/recipes/patient_gets.h"

namespace holdfast::core {
namespace {

constexpr uint64_t kMostResultPages = 1024;
constexpr size_t kResultBatchBytes = size_t{64} << 20;

}  // namespace

std::optional<Value> LedgerPages::result(int64_t task) {
  check_task(task);
  if (task >= 2 * kMostTasks) return std::nullopt;
  const std::vector<NumberedSlot> settled = settled_among(task, task + 1);
  if (settled.empty()) {
    check_no_task_lost();
    return std::nullopt;
  }
  if (settled.front().slot.has_failed()) throw_failed(task, 1);
  return std::move(results_of(settled).front());
}

RecordBatch LedgerPages::results(int64_t first, int64_t end) {
  if (first < 0 || end < 0) check_task(std::min(first, end));
  const uint64_t page_limit = first / page_tasks() + kMostResultPages;
  RecordBatch batch{.next = first};
  const uint64_t tasks = read_extent().tasks;
  if (grows()) check_in_use();  // Or the results would seem to end here.
  if (first >= end || std::cmp_greater_equal(first, tasks)) return batch;
  batch.next = static_cast<int64_t>(
      std::min({static_cast<uint64_t>(end), tasks, page_limit * page_tasks()}));
  std::vector<NumberedSlot> finished = settled_among(first, batch.next);
  check_no_task_lost();  // A reset meanwhile may have emptied pages.
  std::erase_if(finished, [](const NumberedSlot& each) { return each.slot.has_failed(); });

  // No page says how large its results are. So each step reads at most as many as all before it,
  // and no more than would fill the batch if they were like the largest so far.
  size_t bytes = 0;
  size_t largest = 1;
  std::span rest(finished);
  while (!rest.empty() && bytes < kResultBatchBytes) {
    const size_t step = std::min(batch.records.size(), (kResultBatchBytes - bytes) / largest) + 1;
    for (Value& value : results_of(rest.first(std::min(step, rest.size())))) {
      bytes += value.size();
      largest = std::max(largest, value.size());
      batch.records.push_back({rest.front().task, std::move(value)});
      rest = rest.subspan(1);
    }
  }
  if (!rest.empty()) batch.next = rest.front().task;
  return batch;
}

std::vector<LedgerPages::NumberedSlot> LedgerPages::settled_among(int64_t first, int64_t end) {
  std::vector<uint64_t> numbers((end - 1) / page_tasks() - first / page_tasks() + 1);
  std::iota(numbers.begin(), numbers.end(), first / page_tasks());
  std::vector<NumberedSlot> settled;
  std::optional<uint64_t> unused;
  read_pages(numbers, [&](uint64_t number, const TaskPage& state) {
    if (number == numbers.back()) check_not_erased(number, state);
    if (state.is_closed()) throw_retired();
    if (!state.is_confirmed()) unused = number;
    auto task = static_cast<int64_t>(number * page_tasks());
    for (const TaskSlot& slot : state.slots) {
      if (task >= first && task < end && (slot.is_finished() || slot.has_failed())) {
        settled.push_back({task, slot});
      }
      ++task;
    }
  });
  // Retiring writes every seal before it erases a page, so one seal speaks for all.
  if (unused && is_sealed(*unused)) throw_retired();
  if (unused) check_not_erased();
  check_no_result_lost(settled, first, end);
  return settled;
}

// A page that a reset took looks unused, and so do its tasks until they are finished once more.
void LedgerPages::check_no_result_lost(std::span<const NumberedSlot> settled, int64_t first,
                                       int64_t end) const {
  const CrewPtr crew = client_.crew();
  if (grows() || crew->last_reset() == 0 || crew->last_reset() == shape_.stood_after) return;
  for (int64_t task = first; task < end; ++task) {
    if (std::ranges::binary_search(settled, task, {}, &NumberedSlot::task) ||
        !crew->was_reset(page(task / page_tasks()).key())) {
      continue;
    }
    throw CallFailed(
        {.status = Status::kUnavailable, .is_lost = true},
        fmt::format("`recover --reset-lost` may have erased the result of task {} of "
                    "the ledger {:?}; finish the ledger's tasks again, and then read it",
                    task, name_));
  }
}

std::vector<Value> LedgerPages::results_of(std::span<const NumberedSlot> finished) {
  std::vector<Value> values;
  std::vector<size_t> apart;
  for (const auto& [task, slot] : finished) {
    if (slot.stage == TaskSlot::Stage::kFinishedApart) apart.push_back(values.size());
    values.push_back(Value::copy_of(slot.result));
  }
  if (apart.empty()) return values;
  std::optional<int64_t> missing;
  get_patiently(
      client_, apart.size(), kSmallCallWindow,
      [&](size_t index) {
        const NumberedSlot& each = finished[apart[index]];
        return Call{Op::kGet, result_key(each.task, each.slot.result_name())};
      },
      [&](size_t index, Outcome&& outcome) {
        if (outcome.status != Status::kOk) missing = finished[apart[index]].task;
        values[apart[index]] = std::move(outcome.value);
      });
  if (!missing) return values;
  if (retirement().is_final() || page(*missing / page_tasks()).read().is_closed()) throw_retired();
  throw_missing(fmt::format("the result of task {} of the ledger {:?}", *missing, name_));
}

}  // namespace holdfast::core
