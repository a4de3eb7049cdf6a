// A ledger's failed tasks. Their pages are never marked as done, so putting a task back changes
// nothing but its page.
#include <algorithm>
#include <bit>

#include "base/plural.h"
#include "client/recipes/ledger_pages.h"

namespace holdfast::core {

SharedRecord<LedgerPages::FailureIndex> LedgerPages::failure_index() const {
  return {client_, prefix_ + "failures"};
}

void LedgerPages::set_aside(uint64_t task, Page& page, TaskPage next, std::string_view reason) {
  const uint64_t number = task / page_tasks();
  SharedRecord<FailureIndex> index = failure_index();
  index.read();
  index.update([&](FailureIndex& state) {
    if (std::ranges::count(state.pages, number) > 0) return false;
    state.pages.push_back(number);
    return true;
  });
  // Retiring reads the index until its count is final, and may have erased it since.
  if (retirement().is_final()) client_.run({Op::kErase, index.key()});
  next.slots[task % page_tasks()].stage = TaskSlot::Stage::kFailed;
  const auto log = [&](std::string_view verb) {
    client_.log_event(fmt::format("task {} of the ledger {:?} {} set aside as failed: {}", task,
                                  name_, verb, reason));
  };
  WriteFate fate;
  try {
    if (page.replace(std::move(next), &fate)) log("is");
  } catch (const std::exception&) {
    if (fate.may_have_happened()) log("may have been");
    throw;
  }
}

// A reset may have taken the index.
std::vector<uint64_t> LedgerPages::pages_that_may_have_failures() {
  std::vector<uint64_t> listed = failure_index().read().pages;
  return losses() == 0 ? std::move(listed) : unmarked(losses());
}

std::vector<uint64_t> LedgerPages::all_failed() {
  std::vector<uint64_t> tasks = failed();
  check_total();
  return tasks;
}

std::vector<uint64_t> LedgerPages::failed() {
  std::vector<uint64_t> tasks;
  if (!retirement().is_final()) {
    read_pages(pages_that_may_have_failures(), [&](uint64_t number, const TaskPage& page) {
      for (uint64_t rest = page.failed_places(); rest != 0; rest &= rest - 1) {
        tasks.push_back(number * page_tasks() + std::countr_zero(rest));
      }
    });
    std::ranges::sort(tasks);
  }
  // Read last, since the pages mean nothing once their erasure has begun.
  Retirement retired = retirement();
  return retired.is_final() ? std::move(retired.failed) : std::move(tasks);
}

uint64_t LedgerPages::retry_failed() {
  uint64_t count = 0;
  try {
    for (const uint64_t task : all_failed()) {
      Page record = page(task / page_tasks());
      const size_t place = task % page_tasks();
      record.read();
      const bool is_put_back = record.update([&](TaskPage& state) {
        if (place >= state.slots.size() || !state.slots[place].has_failed()) return false;
        state.slots[place].stage = TaskSlot::Stage::kPutBack;
        state.forget_tries(place);
        return true;
      });
      if (record->is_closed() || (!record->is_confirmed() && is_sealed(task / page_tasks()))) {
        throw_retired();
      }
      count += is_put_back ? 1 : 0;
    }
    check_total();
  } catch (const CallFailed& failure) {
    if (count > 0) throw_after_write(failure);
    throw;
  }
  return count;
}

std::optional<FailedEnd> LedgerPages::find_failed_end(uint64_t losses) {
  std::optional<FailedEnd> end;
  DoneTree tree = done(losses);
  for (auto number = tree.first_unmarked({0, count()}); number;
       number = tree.first_unmarked({*number + 1, count()})) {
    Page record = page(*number);
    record.read();
    if (losses != 0) reopen_lost(*number, record);
    const uint64_t places = record->failed_places();
    if (places == 0 || record->settled() != tasks_in(*number)) return std::nullopt;
    if (!end) end = {*number * page_tasks() + std::countr_zero(places), 0, record.version()};
    end->count += std::popcount(places);
  }
  return end;
}

bool LedgerPages::still_holds(const FailedEnd& end) {
  return client_.get(page(end.first_task / page_tasks()).key()).version == end.version;
}

void LedgerPages::throw_failed(uint64_t first_task, uint64_t count) const {
  throw TaskFailed(fmt::format(
      "task {}{} of the ledger {:?} failed, as its owners crashed; `failed` lists such tasks, and "
      "`retry_failed` puts them back",
      first_task, count > 1 ? fmt::format(" (and {})", counted(count - 1, "other")) : "", name_));
}

}  // namespace holdfast::core
