// Telling a ledger from the one that takes its name after it has been erased.
#include <algorithm>
#include <charconv>
#include <map>

#include "client/recipes/hidden_keys.h"
#include "client/recipes/ledger_pages.h"
#include "protocol/flow/deadlines.h"

namespace holdfast::core {
namespace {

constexpr uint64_t kLeastHeaderCopies = 16;
constexpr uint64_t kMostHeaderCopies = 1024;
constexpr uint64_t kPagesPerHeaderCopy = 16;
// Of the first kLeastHeaderCopies. Not all, as one range that is down would stop every ledger.
constexpr uint64_t kEnoughHeaderCopies = 8;
constexpr Duration kCopySpread = kCallDeadline / 2;

// The header answers for a missing copy. So one that fails does not cost the others, and none gets
// more than a call's usual time once `take` has counted enough. Returns the failure, if any.
std::exception_ptr run_until_enough(Client& client, size_t count, const uint64_t& counted,
                                    Client::Make make, Client::Take take) {
  const Time usual_end = client.now() + kCallDeadline;
  try {
    client.run_all(count, kSmallCallWindow, make, take, nullptr, [&] {
      if (counted >= kEnoughHeaderCopies && client.now() >= usual_end) {
        throw CallFailed({Status::kUnknown});
      }
    });
  } catch (const CallFailed& failed) {
    if (failed.is_interruption) throw;
    return std::current_exception();
  }
  return nullptr;
}

}  // namespace

std::string LedgerPages::copy_key(const std::string& name, uint64_t number) {
  return hidden_key(name, fmt::format("header/{}", number));
}

uint64_t LedgerPages::copies() const {
  return std::clamp(pages_for(shape_.tasks) / kPagesPerHeaderCopy, kLeastHeaderCopies,
                    kMostHeaderCopies);
}

uint64_t LedgerPages::last_reset() const { return client_.crew()->last_reset(); }

Value LedgerPages::as_copy(Header header) const {
  header.stood_after = had_header_after_;
  return encode_value(header);
}

Value LedgerPages::as_unconfirmed_copy() const {
  Header header = shape_;
  header.stood_after = Header::kUnconfirmed;
  return encode_value(header);
}

// If this fails, the first claim does it.
void LedgerPages::offer_copies() {
  if (shape_.has_copies || shape_.finished_when_retired || client_.is_read_only()) return;
  try {
    write_copies(0);
  } catch (const CallFailed& failed) {
    if (failed.is_interruption) throw_after_write(failed);
  }
}

// Thousands may come here while the header's maker is still at work, so each gives the others time.
void LedgerPages::require_copies(uint64_t page) {
  if (has_copies_) return;
  SharedRecord<Header> record = header();
  const auto is_wanted = [&] {
    return is_own(*record) && !record->has_copies && !record->finished_when_retired;
  };
  record.read();
  if (is_wanted() && !has_made_header_) {
    const Client::Watch watch{record.key(), record.version()};
    const Duration turn = kCallDeadline / 8 + Duration(client_.random() % kCopySpread.count());
    const auto changed = client_.await({&watch, 1}, client_.now() + turn, [] { return false; });
    if (changed) record.adopt(changed->second);
  }
  if (is_wanted()) write_copies(page);
  if (is_own(*record) && record->has_copies) has_copies_ = true;
  if (!has_copies_) read_own_header();  // An unconfirmed copy must not answer for it.
}

// Several processes may do this at once, so a copy that exists is only ever confirmed. The ledger
// may have been retired or erased meanwhile, and then the new ones must go again.
void LedgerPages::write_copies(uint64_t seal) {
  std::vector<std::pair<size_t, Outcome>> keys;
  uint64_t written = 0;
  const std::exception_ptr failure = run_until_enough(
      client_, copies(), written,
      [&](size_t index) {
        return Call{Op::kPutIf, copy_key(name_, index), as_unconfirmed_copy()};
      },
      [&](size_t index, Outcome&& put) {
        written += index < kLeastHeaderCopies ? 1 : 0;
        keys.emplace_back(index, std::move(put));
      });
  const uint64_t before = last_reset();
  SharedRecord<Header> record = header();
  const bool stands = is_own(record.read()) && !is_sealed(seal);
  if (stands) {
    had_header_after_ = before;
  } else {
    std::erase_if(keys, [](const auto& key) { return key.second.status != Status::kOk; });
  }
  uint64_t findable = 0;
  const std::exception_ptr last_failure = run_until_enough(
      client_, keys.size(), findable,
      [&](size_t index) {
        return Call{stands ? Op::kPutIf : Op::kEraseIf, copy_key(name_, keys[index].first),
                    stands ? as_copy(shape_) : Value{}, keys[index].second.version};
      },
      [&](size_t index, Outcome&& put) {
        // A conflict with a key that exists shows that another process has confirmed it.
        findable += stands && keys[index].first < kLeastHeaderCopies && put.version != 0 ? 1 : 0;
      });
  if (!stands) return;
  if (findable < kEnoughHeaderCopies) {
    if (last_failure || failure) std::rethrow_exception(last_failure ? last_failure : failure);
    return;
  }
  has_copies_ = true;
  record.update(
      [&](Header& state) { return is_own(state) && !std::exchange(state.has_copies, true); });
}

// An erasure that takes the header after this look finds these seals, and no write here makes one.
void LedgerPages::confirm_seals() {
  std::vector<std::pair<std::string, Outcome>> seals;
  client_.run_all(
      kSealsWithCopy, kSmallCallWindow,
      [&](size_t index) {
        return Call{Op::kGet, seal_key(name_, shape_.id, index)};
      },
      [&](size_t index, Outcome&& got) {
        if (is_own_copy(got)) seals.emplace_back(seal_key(name_, shape_.id, index), std::move(got));
      });
  const std::optional<Header> found = read_header_unless_erased();
  if (!found || !is_own(*found) || !found->finished_when_retired) return;
  const Value copy = as_copy(*found);
  std::erase_if(seals, [&](const auto& seal) { return seal.second.value.bytes() == copy.bytes(); });
  client_.run_all(
      seals.size(), kSmallCallWindow,
      [&](size_t index) {
        return Call{Op::kPutIf, seals[index].first, copy, seals[index].second.version};
      },
      [](size_t, Outcome&&) {});
}

std::optional<LedgerPages::Header> LedgerPages::copy_in(const Outcome& got) {
  if (got.status != Status::kOk) return std::nullopt;
  const std::optional<Header> copy = decode_value<Header>(got.value);
  return copy ? *copy : Header::from_first_format(got.value).value_or(Header{});
}

bool LedgerPages::is_own_copy(const Outcome& got) const {
  const std::optional<Header> copy = copy_in(got);
  return copy && copy->id == shape_.id;
}

// Of a header that is gone. If that stood after the last reset, it was erased, and nothing counts.
// The seals are read last, as retiring writes them before it erases a copy.
std::optional<LedgerPages::Header> LedgerPages::find_copy(Client& client, const std::string& name) {
  std::optional<Header> found;
  bool was_erased = false;
  const auto take = [&](size_t, Outcome&& got) {
    const std::optional<Header> copy = copy_in(got);
    if (!copy || copy->stood_after == Header::kUnconfirmed) return;
    was_erased |= copy->stood_after == client.crew()->last_reset();
    if (!found) found = copy;
    if (was_erased) found.reset();
  };
  client.run_all(
      kLeastHeaderCopies, kSmallCallWindow,
      [&](size_t index) {
        return Call{Op::kGet, copy_key(name, index)};
      },
      take);
  if (found) return found;
  client.run_all(
      kSealsWithCopy, kSmallCallWindow,
      [&](size_t index) {
        return Call{Op::kGet, seal_key(name, 0, index)};
      },
      take);
  return found;
}

// The ledger outlives a header that a reset takes.
std::optional<LedgerPages::Header> LedgerPages::read_header_unless_erased() {
  const uint64_t before = last_reset();
  Header found = header().read();
  if (is_own(found)) {
    had_header_after_ = before;
    return found;
  }
  if (found.page_tasks != 0) return std::nullopt;
  if (client_.is_snapshot()) return found;  // It was opened by a copy.
  if (last_reset() == had_header_after_) return std::nullopt;
  const std::optional<Header> copy = find_copy(client_, name_);
  return copy && copy->id == shape_.id ? std::optional(found) : std::nullopt;
}

LedgerPages::Header LedgerPages::read_own_header() {
  std::optional<Header> found = read_header_unless_erased();
  if (!found) throw_missing(fmt::format("the ledger {:?} that this handle opened", name_));
  return std::move(*found);
}

void LedgerPages::check_not_erased() {
  if (!is_own_copy(client_.get(copy_key(name_, client_.random() / 2 % copies()))))
    read_own_header();
}

void LedgerPages::check_not_erased(uint64_t number, const TaskPage& page) {
  if (number == checked_page_ && !page.slots.empty()) return;
  check_not_erased();
  checked_page_ = number;
}

// A page is made before the check that allows claims in it, and a copy before the check that
// confirms it. So this scan finds each that passed.
void LedgerPages::erase_strays(Client& client, const std::string& prefix) {
  std::map<std::pair<std::string, uint64_t>, std::vector<std::string>> by_ledger;
  for (const std::string& key : client.keys_with(prefix)) {
    if (!is_hidden(key) || is_of_shorter_name(key, prefix)) continue;
    const size_t mark = key.find(kHiddenMark);
    const char* end = key.data() + key.size();
    uint64_t id = 0;
    const std::string_view rest(
        std::from_chars(key.data() + mark + kHiddenMark.size(), end, id, 16).ptr, end);
    if (rest.starts_with(id == 0 ? "tasks/" : "/tasks/") || rest.starts_with("/retired/")) {
      by_ledger[{key.substr(0, mark), id}].push_back(key);
    } else if (names_copy(rest)) {
      erase_if_stray(client, key);
    }
  }
  for (const auto& each : by_ledger) {
    if (has_header(client, each.first.first, each.first.second)) continue;
    client.erase_all(each.second.size(), [&](size_t index) { return each.second[index]; });
  }
}

bool LedgerPages::names_copy(std::string_view rest) {
  return rest.starts_with("header/") || rest.starts_with("retired/");
}

bool LedgerPages::has_header(Client& client, std::string_view name, uint64_t id) {
  const std::optional<Header> header = copy_in(client.get(hidden_key(name, "ledger")));
  return header && header->page_tasks != 0 && header->id == id;
}

// The next ledger's copy has the same key.
void LedgerPages::erase_if_stray(Client& client, const std::string& key) {
  while (true) {
    const Outcome got = client.get(key);
    const std::optional<Header> copy = copy_in(got);
    if (!copy || has_header(client, user_name_of(key), copy->id)) return;
    if (client.run({Op::kEraseIf, key, {}, got.version}).status != Status::kConflict) return;
  }
}

}  // namespace holdfast::core
