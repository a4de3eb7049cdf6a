#include "recipes/ledger_pages.h"

#include <algorithm>
#include <iterator>

#include "recipes/hidden_keys.h"

namespace holdfast::core {
namespace {

constexpr int64_t kMostTasks = int64_t{1} << 40;
constexpr uint64_t kMostPageTasks = 32;
constexpr uint64_t kPagesPerRank = 4;  // In a small ledger, so that few ranks share a page.
constexpr uint64_t kPagesPerSeal = 32;
constexpr uint64_t kMostSeals = 1024;
constexpr std::string_view kSeatFolder = "seat/";

}  // namespace

LedgerPages::LedgerPages(Client& client, const std::string& name, int64_t tasks)
    : client_(client),
      name_(name),
      prefix_(hidden_key(name, "tasks/")),
      shape_(agree_on_shape(client, name, tasks)),
      done_(client, prefix_, count(),
            [this](const std::string& key) { erase_if_retired(key, client_.random()); }) {}

LedgerPages::Header LedgerPages::agree_on_shape(Client& client, const std::string& name,
                                                int64_t tasks) {
  check_name(name, "a ledger");
  if (tasks < 0 || tasks > kMostTasks) {
    throw std::invalid_argument(
        fmt::format("a ledger has 0 to {} tasks, not {}", kMostTasks, tasks));
  }
  SharedRecord<Header> header(client, hidden_key(name, "ledger"));
  header.read();
  header.update([&](Header& state) {
    if (state.page_tasks != 0) return false;
    state.tasks = tasks;
    state.page_tasks = std::clamp<uint64_t>(state.tasks / client.crew()->size() / kPagesPerRank, 1,
                                            kMostPageTasks);
    state.seals =
        std::clamp<uint64_t>(state.tasks / state.page_tasks / kPagesPerSeal, 1, kMostSeals);
    return true;
  });
  if (std::cmp_not_equal(header->tasks, tasks)) {
    throw std::invalid_argument(
        fmt::format("the ledger {:?} has {} tasks, not {}; give a new ledger a new name", name,
                    header->tasks, tasks));
  }
  return *header;
}

uint64_t LedgerPages::tasks_in(uint64_t page) const {
  return std::min(page_tasks(), shape_.tasks - page * page_tasks());
}

LedgerPages::Page LedgerPages::page(uint64_t number) const {
  return {client_, fmt::format("{}{}", prefix_, number)};
}

std::string LedgerPages::result_key(uint64_t task, uint64_t claim) const {
  return fmt::format("{}result/{}/{:x}", prefix_, task, claim);
}

std::string LedgerPages::seat_key(uint64_t width, uint64_t number) const {
  return fmt::format("{}{}{}/{}", prefix_, kSeatFolder, width, number);
}

SharedRecord<LedgerPages::Header> LedgerPages::header() const {
  return {client_, hidden_key(name_, "ledger")};
}

std::string LedgerPages::seal_key(uint64_t number) const {
  return hidden_key(name_, fmt::format("retired/{}", number % shape_.seals));
}

void LedgerPages::check_task(int64_t task) const {
  if (task >= 0 && std::cmp_less(task, shape_.tasks)) return;
  throw std::invalid_argument(
      fmt::format("there is no task {}; the ledger has {}, counted from 0", task, shape_.tasks));
}

bool LedgerPages::erase_if_retired(const std::string& key, uint64_t number) {
  if (client_.get(seal_key(number)).status != Status::kOk) return false;
  client_.run({Op::kErase, key});
  return true;
}

// Only a look after the key exists is safe, as this process may be paused at any point before.
bool LedgerPages::confirm(uint64_t number, Page& page) {
  while (page.version() == 0 && !page.replace({})) page.read();
  return page->is_confirmed || !erase_if_retired(page.key(), number);
}

std::optional<Value> LedgerPages::result(int64_t task) {
  check_task(task);
  const TaskPage state = page(task / page_tasks()).read();
  const uint64_t place = task % page_tasks();
  if (place >= state.slots.size() || !state.slots[place].is_finished()) return std::nullopt;
  const TaskSlot& slot = state.slots[place];
  if (slot.stage == TaskSlot::Stage::kFinished) return Value::copy_of(slot.result);
  Outcome apart = client_.get(result_key(task, slot.claim));
  return apart.status == Status::kOk ? std::optional(std::move(apart.value)) : std::nullopt;
}

uint64_t LedgerPages::progress() {
  const std::vector<uint64_t> open = done_.all_unmarked();
  uint64_t finished = shape_.tasks;
  client_.run_all(
      open.size(), kSmallCallWindow,
      [&](size_t index) {
        return Call{Op::kGet, page(open[index]).key()};
      },
      [&](size_t index, Outcome&& outcome) {
        const TaskPage state = page(open[index]).adopt(outcome);
        finished -=
            tasks_in(open[index]) - std::ranges::count_if(state.slots, &TaskSlot::is_finished);
      });
  // Read last, since the pages mean nothing once their erasure has begun.
  return header().read().finished_when_retired.value_or(finished);
}

void LedgerPages::retire() {
  SharedRecord<Header> record = header();
  if (!record.read().finished_when_retired) {
    const uint64_t finished = progress();
    record.update([&](Header& state) {
      if (state.finished_when_retired) return false;
      state.is_over = true;
      state.finished_when_retired = finished;
      return true;
    });
  }
  client_.run_all(
      shape_.seals, kSmallCallWindow,
      [&](size_t index) {
        return Call{Op::kPut, seal_key(index)};
      },
      [](size_t, Outcome&&) {});
  const std::vector<std::string> keys = client_.keys_with(prefix_);
  // An erasure ends no wait, so those who wait for a seat are told first.
  std::vector<std::string> seats;
  std::ranges::copy_if(keys, std::back_inserter(seats), [&](std::string_view key) {
    return key.substr(prefix_.size()).starts_with(kSeatFolder);
  });
  client_.run_all(
      seats.size(), kSmallCallWindow,
      [&](size_t index) {
        return Call{Op::kPut, seats[index], encode_value(Seat{.is_over = true})};
      },
      [](size_t, Outcome&&) {});
  client_.erase_all(keys.size(), [&](size_t index) { return keys[index]; });
}

}  // namespace holdfast::core
