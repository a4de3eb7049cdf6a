// Retiring a ledger: ending its claims, storing its final count, and erasing its keys.
#include <algorithm>
#include <charconv>
#include <iterator>

#include "client/recipes/ledger_pages.h"

namespace holdfast::core {
namespace {

// Of the keys that are `prefix` and a number.
std::vector<uint64_t> numbers_behind(std::string_view prefix,
                                     const std::vector<std::string>& keys) {
  std::vector<uint64_t> numbers;
  for (const std::string& key : keys) {
    uint64_t number = 0;
    const char* end = key.data() + key.size();
    if (key.starts_with(prefix) &&
        std::from_chars(key.data() + prefix.size(), end, number).ptr == end) {
      numbers.push_back(number);
    }
  }
  return numbers;
}

}  // namespace

// The seals keep new pages from use, and closing the others ends their claims. Only then is the
// count final, and only once that is stored may anything be erased.
void LedgerPages::seal(bool& has_changed) {
  write_seals(has_changed);
  Retirement known = retirement();
  if (known.has_lost_count) return;
  if (!known.finished) {
    std::vector<uint64_t> open = unmarked(losses());
    std::ranges::sort(open);
    const std::vector<std::string> keys = client_.keys_with(prefix_);
    known.passed_on = numbers_behind(passed_on_prefix(), keys);
    std::vector<uint64_t> numbers = numbers_behind(prefix_, keys);
    std::erase_if(numbers, [&](uint64_t each) { return !std::ranges::binary_search(open, each); });
    close(std::move(numbers), has_changed);
    known.finished = finished_of_known();
    known.failed = failed();
    known.has_lost_tasks = may_have_lost_tasks();
  }
  SharedRecord<Header> record = header();
  record.read();
  has_changed |= update_lost_header(record, [&](Header& state) {
    if (!is_own(state)) read_own_header();
    if (state.finished_when_retired) return false;
    state = shape_;  // A reset may have taken it.
    state.is_over = true;
    if (known.has_lost_tasks) state.grows_since = kHadLostTasks;
    state.finished_when_retired = known.finished;
    state.failed_when_retired = known.failed;
    state.passed_on_when_retired = known.passed_on;
    return true;
  });
  confirm_seals();
}

void LedgerPages::write_seals(bool& has_changed) {
  const Value copy = as_unconfirmed_copy();
  std::vector<std::string> taken;
  client_.run_all(
      std::max(shape_.seals, kSealsWithCopy), kSmallCallWindow,
      [&](size_t index) {
        return Call{Op::kPutIf, seal_key(name_, shape_.id, index),
                    index < kSealsWithCopy ? copy : Value{}};
      },
      [&](size_t index, Outcome&& outcome) {
        has_changed |= outcome.status == Status::kOk;  // The seal is new.
        if (outcome.status == Status::kConflict && index < kSealsWithCopy) {
          taken.push_back(seal_key(name_, shape_.id, index));
        }
      });
  // A process that was retiring an erased ledger of this name may have left some.
  for (const std::string& key : taken) {
    for (Outcome seal = client_.get(key); !is_own_copy(seal); seal = client_.get(key)) {
      read_own_header();
      has_changed |= client_.run({Op::kPutIf, key, copy, seal.version}).status == Status::kOk;
    }
  }
}

// A page that nobody has confirmed is erased instead, as closing it would need room.
void LedgerPages::close(std::vector<uint64_t> numbers, bool& has_changed) {
  while (!numbers.empty()) {
    std::vector<std::pair<uint64_t, Call>> writes;
    client_.run_all(
        numbers.size(), kSmallCallWindow,
        [&](size_t index) {
          return Call{Op::kGet, page(numbers[index]).key()};
        },
        [&](size_t index, Outcome&& outcome) {
          Page read = page(numbers[index]);
          if (read.adopt(outcome).is_closed() || read.version() == 0) return;
          Call write{Op::kEraseIf, read.key(), {}, read.version()};
          if (read->is_confirmed()) {
            write.op = Op::kPutIf;
            write.value = encode_value(read->closed());
          }
          writes.emplace_back(numbers[index], std::move(write));
        });
    numbers.clear();
    client_.run_all(
        writes.size(), kSmallCallWindow, [&](size_t index) { return writes[index].second; },
        [&](size_t index, Outcome&& outcome) {
          if (outcome.status == Status::kConflict) numbers.push_back(writes[index].first);
          has_changed |= outcome.status == Status::kOk;
        });
  }
}

// Without the seals a page that is erased would be made again. So all pages are closed, which
// shrinks them, and then the results that they named are erased.
void LedgerPages::make_room(bool& has_changed) {
  std::vector<std::string> keys = client_.keys_with(prefix_);
  close(numbers_behind(prefix_, keys), has_changed);
  std::erase_if(keys, [&](std::string_view key) {
    const std::string_view rest = key.substr(prefix_.size());
    return !rest.starts_with(kResultFolder) && !rest.starts_with(kPayloadFolder);
  });
  erase(keys, has_changed);
}

void LedgerPages::erase(const std::vector<std::string>& keys, bool& has_changed) {
  client_.run_all(
      keys.size(), kSmallCallWindow,
      [&](size_t index) {
        return Call{Op::kErase, keys[index]};
      },
      [&](size_t, Outcome&& outcome) { has_changed |= outcome.status == Status::kOk; });
}

// A reset meanwhile may have taken seals, so that pages could be made again.
void LedgerPages::retire() {
  if (!read_header_unless_erased()) {
    // An erased ledger needs no retiring, but one that a reset took would begin afresh.
    if (last_reset() != had_header_after_ && client_.crew()->was_reset(header().key())) {
      throw_missing(fmt::format("the ledger {:?} that this handle opened", name_));
    }
    return;
  }
  bool has_changed = false;
  try {
    for (std::optional<uint64_t> before; before != losses();) {
      before = losses();
      try {
        seal(has_changed);
      } catch (const CallFailed& failed) {
        if (failed.outcome.status != Status::kFull) throw;
        make_room(has_changed);
        seal(has_changed);
      }
      erase_sealed(has_changed);
    }
  } catch (const CallFailed& failed) {
    if (has_changed) throw_after_write(failed);
    throw;
  }
}

void LedgerPages::erase_sealed(bool& has_changed) {
  std::vector<std::string> keys = client_.keys_with(prefix_);
  // An erasure ends no wait, so those who wait for a seat are told first.
  std::vector<std::string> seats;
  std::ranges::copy_if(keys, std::back_inserter(seats), [&](std::string_view key) {
    return key.find(kSeatFolder, prefix_.size()) != std::string_view::npos;
  });
  client_.run_all(
      seats.size(), kSmallCallWindow,
      [&](size_t index) {
        return Call{Op::kPut, seats[index], encode_value(LedgerSeat{.is_over = true})};
      },
      [](size_t, Outcome&&) {});
  for (uint64_t number = 0; number < copies(); ++number) keys.push_back(copy_key(name_, number));
  erase(keys, has_changed);
}

}  // namespace holdfast::core
