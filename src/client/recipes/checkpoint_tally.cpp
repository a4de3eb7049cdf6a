#include "client/recipes/checkpoint_tally.h"

#include <endian.h>
#include <fmt/format.h>

#include <cstring>

#include "client/recipes/hidden_keys.h"

namespace holdfast::core {
namespace {

// A counter has, from its lowest bit up: a bit for each part, the number of adds, and the parts'
// KiB. With that number, a bit that was added twice cannot pass for the next part's.
constexpr uint32_t kPartsPerCounter = 24;
constexpr uint32_t kTallySizeShift = kPartsPerCounter + 6;
constexpr uint64_t kMostTalliedKib = uint64_t{1} << 28;

uint64_t tally_in(const Outcome& got) {
  uint64_t value = 0;
  if (got.value.size() == sizeof value) std::memcpy(&value, got.value.bytes().data(), sizeof value);
  return le64toh(value);
}

uint64_t tallied_bytes(uint64_t value) { return (value >> kTallySizeShift) * 1024; }

}  // namespace

PartTally::PartTally(Client& client, std::string_view name, const SavedStep& save)
    : client_(client),
      total_key_(hidden_key(name, fmt::format("count/{}/{}/", save.id.save, save.id.number))),
      parts_(save.parts) {}

std::string PartTally::key_of(uint32_t counter) const {
  return fmt::format("{}c{}", total_key_, counter);
}

uint32_t PartTally::counters() const { return (parts_ + kPartsPerCounter - 1) / kPartsPerCounter; }

bool PartTally::is_full(uint32_t counter, uint64_t value) const {
  const uint64_t count = std::min(kPartsPerCounter, parts_ - counter * kPartsPerCounter);
  return value % (uint64_t{1} << kTallySizeShift) ==
         (count << kPartsPerCounter) + (uint64_t{1} << count) - 1;
}

std::optional<uint64_t> PartTally::mark(uint32_t part, uint64_t bytes, bool is_again) {
  const uint64_t bit = uint64_t{1} << part % kPartsPerCounter;
  const uint64_t own = bit | uint64_t{1} << kPartsPerCounter |
                       std::min(bytes / 1024 + 1, kMostTalliedKib) << kTallySizeShift;
  if (parts_ == 1) return tallied_bytes(own);
  const uint32_t counter = part / kPartsPerCounter;
  uint64_t value = is_again ? tally_in(client_.get(key_of(counter))) : 0;
  if ((value & bit) == 0) value = client_.run({Op::kAdd, key_of(counter), {}, own}).number;
  if (!is_full(counter, value)) return std::nullopt;
  if (counters() == 1) return tallied_bytes(value);
  try {
    if (client_.run({Op::kAdd, total_key_, {}, 1}).number < counters()) return std::nullopt;
    return read_all();
  } catch (const CallFailed& failed) {
    throw_after_write(failed);
  }
}

std::optional<uint64_t> PartTally::read_all() {
  uint64_t bytes = 0;
  bool has_all = true;
  client_.run_all(
      counters(), kSmallCallWindow,
      [&](size_t counter) {
        return Call{Op::kGet, key_of(counter)};
      },
      [&](size_t counter, Outcome&& got) {
        has_all &= is_full(counter, tally_in(got));
        bytes += tallied_bytes(tally_in(got));
      });
  return has_all ? std::optional(bytes) : std::nullopt;
}

void PartTally::list_keys(uint32_t first_part, uint32_t count,
                          std::vector<std::string>& keys) const {
  if (parts_ == 1) return;
  const uint32_t last = (first_part + count - 1) / kPartsPerCounter;
  for (uint32_t counter = first_part / kPartsPerCounter; counter <= last; ++counter) {
    keys.push_back(key_of(counter));
  }
  if (counters() > 1) keys.push_back(total_key_);
}

}  // namespace holdfast::core
