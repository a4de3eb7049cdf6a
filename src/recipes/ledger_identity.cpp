// Telling a ledger from the one that takes its name after it has been erased.
#include <algorithm>
#include <charconv>
#include <map>

#include "recipes/hidden_keys.h"
#include "recipes/ledger_pages.h"

namespace holdfast::core {
namespace {

constexpr uint64_t kLeastHeaderCopies = 16;
constexpr uint64_t kMostHeaderCopies = 1024;
constexpr uint64_t kPagesPerHeaderCopy = 16;

}  // namespace

std::string LedgerPages::copy_key(const std::string& name, uint64_t number) {
  return hidden_key(name, fmt::format("header/{}", number));
}

uint64_t LedgerPages::copies() const {
  return std::clamp(count() / kPagesPerHeaderCopy, kLeastHeaderCopies, kMostHeaderCopies);
}

uint64_t LedgerPages::last_reset() const {
  return client_.is_snapshot() ? 0 : client_.crew()->last_reset();
}

Value LedgerPages::as_copy(Header header) const {
  header.stood_after = had_header_after_;
  return encode_value(header);
}

// As an earlier release made it.
bool LedgerPages::is_without_copies() {
  return shape_.id == 0 && !shape_.finished_when_retired && !client_.is_read_only() &&
         client_.get(copy_key(name_, 0)).status != Status::kOk;
}

// The ledger may have been retired or erased meanwhile, and then the copies must go again.
void LedgerPages::write_copies() {
  std::vector<Call> erases;
  try {
    client_.run_all(
        copies(), kSmallCallWindow,
        [&](size_t index) {
          return Call{Op::kPut, copy_key(name_, index), as_copy(shape_)};
        },
        [&](size_t index, Outcome&& put) {
          erases.push_back({Op::kEraseIf, copy_key(name_, index), {}, put.version});
        });
    if (is_own(header().read()) && !is_sealed(0)) return;
    client_.run_all(
        erases.size(), kSmallCallWindow, [&](size_t index) { return erases[index]; },
        [](size_t, Outcome&&) {});
  } catch (const CallFailed& failed) {
    if (failed.is_interruption)
      throw_after_write(failed);  // The header answers for a missing copy.
  }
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
    was_erased |= copy && copy->stood_after == client.crew()->last_reset();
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
  if (found.page_tasks != 0 || last_reset() == had_header_after_) return std::nullopt;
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

// A page is made before the check that allows claims in it, so this scan finds each that passed.
void LedgerPages::erase_strays(Client& client, const std::string& prefix) {
  std::map<std::pair<std::string, std::optional<uint64_t>>, std::vector<std::string>> by_ledger;
  for (const std::string& key : client.keys_with(prefix)) {
    if (!is_hidden(key) || is_of_shorter_name(key, prefix)) continue;
    const size_t mark = key.find(kHiddenMark);
    const char* end = key.data() + key.size();
    uint64_t id = 0;
    const char* rest = std::from_chars(key.data() + mark + kHiddenMark.size(), end, id, 16).ptr;
    if (std::string_view(rest, end).starts_with(id == 0 ? "tasks/" : "/tasks/")) {
      by_ledger[{key.substr(0, mark), id}].push_back(key);
    } else if (std::string_view(rest, end).starts_with("header/")) {
      by_ledger[{key.substr(0, mark), std::nullopt}].push_back(key);
    }
  }
  for (const auto& each : by_ledger) {
    const auto& [name, id] = each.first;
    const std::optional<Header> header = copy_in(client.get(hidden_key(name, "ledger")));
    if (header && header->id == id.value_or(header->id)) continue;
    client.erase_all(each.second.size(), [&](size_t index) { return each.second[index]; });
  }
}

}  // namespace holdfast::core
