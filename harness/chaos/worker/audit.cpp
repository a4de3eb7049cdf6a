// The final audit. Ranks draw their shares from counters, so it does not matter which have died.
#include <fmt/format.h>

#include "harness/chaos/worker/ledger_index.h"
#include "harness/chaos/worker/worker.h"

namespace holdfast::harness {
namespace {

using namespace std::chrono_literals;

// These go to different ranges and share no packets, so more would only queue on slow links.
constexpr size_t kGetsInFlight = 4;
constexpr Duration kAuditPatience = 30s;

}  // namespace

void Worker::audit() {
  // By then every rank's last call has ended.
  caller_.work_until(start_ + plan_.length() + Limits{}.call);
  const auto draw = [&](std::string_view counter, uint64_t shares) -> uint64_t {
    const auto number = audit_failed_ ? 0 : take_number(counter, wall_time() + kAuditPatience);
    audit_failed_ |= number == 0;
    return static_cast<uint64_t>(number) <= shares ? number : 0;
  };

  while (const uint64_t share = draw("audit", plan_.shape.ranks())) {
    audit_share({static_cast<uint32_t>(share - 1)});
  }

  // The history checks the answers for the keys that it holds. For the others, the writers left
  // notes on this machine, whether or not they still live.
  if (plan_.sample == 1) return;
  const auto notes = tools::files_below(files_.directory, {kAcknowledgedExtension});
  const std::string counter = fmt::format("audit/{}", notes.front().stem().string());
  while (const uint64_t share = draw(counter, notes.size())) audit_writes(notes[share - 1]);
}

// One range's ledger entries, and as large a part of the other keys.
void Worker::audit_share(core::RangeId range) {
  const auto count = [&](const Response& response) {
    ++caller_.findings().audited_keys;
    caller_.findings().audited_bytes += response.value.size;
  };
  const uint64_t others = plan_.audited_keys() - plan_.ledger().keys;
  for (uint64_t index = range.value; index < others; index += plan_.shape.ranks()) {
    audit_key(key_beside_ledger(index), 1, count);
  }
  for (const uint32_t index : read_ledger_index(files_.ledger(), range)) {
    audit_key(ledger_.key(index), kEntriesInFlight, count);
  }
  caller_.work_down_to(0);
}

std::string Worker::key_beside_ledger(uint64_t index) const {
  const auto within = [&](uint64_t count) {
    if (index < count) return true;
    index -= count;
    return false;
  };

  if (plan_.has_blocks() && within(plan_.blocks().keys)) return blocks_.key(index);
  if (within(plan_.hot().keys)) return hot_.key(index);
  if (within(plan_.hot().counters)) return hot_.counter(index);
  if (within(plan_.shape.ranks())) return probe_key(script_.probes[index]);
  return burst_key({static_cast<uint32_t>(index)});
}

void Worker::audit_writes(const std::filesystem::path& file) {
  History notes;
  load(file, notes);
  struct Newest {
    const Record* write = nullptr;
    uint64_t writes = 0;
  };
  std::vector<Newest> newest(notes.keys().size());
  for (const Record& write : notes.records) {
    Newest& entry = newest[write.key.value];
    if (entry.writes++ == 0 || write.response.version > entry.write->response.version) {
      entry.write = &write;
    }
  }
  for (const Newest& entry : newest) {
    const std::string& key = notes.key(entry.write->key);
    audit_key(key, kGetsInFlight, [&](const Response& response) {
      caller_.findings().audited_writes += entry.writes;
      if (response.version < entry.write->response.version) {
        caller_.findings().add({Flaw::kLost, key, "the audit missed " + describe(*entry.write)});
      }
    });
  }
  caller_.work_down_to(0);
}

// A rank stops at the first key that stays unusable. The report then finds too few keys audited.
void Worker::audit_key(std::string key, size_t window,
                       std::function<void(const Response&)> answered) {
  if (audit_failed_) return;
  caller_.start(
      {.call = {.key = std::move(key)},
       .retry_until = wall_time() + kAuditPatience,
       .audit = true,
       .done = [this, answered = std::move(answered)](const core::Call&, const Response& response) {
         audit_failed_ |= is_error(response.status);
         if (!is_error(response.status)) answered(response);
       }});
  caller_.keep_within(window);
}

}  // namespace holdfast::harness
