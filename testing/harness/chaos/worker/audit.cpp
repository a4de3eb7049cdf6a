// The final audit. Ranks draw their shares from counters, so it does not matter which have died.
#include <fmt/format.h>

#include <cmath>

#include "testing/harness/chaos/worker/ledger_index.h"
#include "testing/harness/chaos/worker/worker.h"

namespace holdfast::harness {
namespace {

using namespace std::chrono_literals;

// These go to different ranges and share no packets, so more would only queue on slow links.
constexpr size_t kGetsInFlight = 4;
constexpr uint64_t kBlocksInAuditShare = 16;
constexpr uint32_t kNodesInTeam = 64;
constexpr Duration kAuditPatience = 30s;

}  // namespace

void Worker::fill_and_audit() {
  // By then every rank's last call has ended.
  const Time load_end = start_ + plan_.length() + Limits{}.call;
  caller_.work_until(load_end);
  caller_.begin_stage("fill");
  const std::vector<uint64_t> filled = fill();
  if (plan_.fill_blocks() > 0) caller_.end_stage();
  caller_.begin_stage("audit");
  audit(filled, load_end + plan_.storing_time(plan_.fill_bytes()));
  caller_.end_stage();
}

void Worker::audit(const std::vector<uint64_t>& filled, Time begin) {
  // Waits until so many of the job's blocks are due to have been read.
  const uint64_t all_blocks = plan_.fill_blocks() + plan_.blocks().keys + 1;
  const auto keep_pace = [&](uint64_t blocks) {
    caller_.work_until(begin +
                       Duration(std::llround(1e6 * plan_.audit_seconds) * blocks / all_blocks));
  };
  for (size_t turn = 0; turn < filled.size(); ++turn) {
    keep_pace((turn * plan_.fill_blocks() + random_.below(plan_.fill_blocks())) / filled.size());
    audit_and_count(blocks_.key(filled[turn]), 1);
  }

  // Small shares let the other ranks take over the work of those on a slow machine.
  const uint64_t ranges = plan_.shape.ranks();
  const uint64_t shares_per_range = 1 + plan_.blocks().keys / ranges / kBlocksInAuditShare;
  while (const std::optional<uint64_t> share = draw_share("audit", ranges * shares_per_range)) {
    keep_pace(plan_.fill_blocks() + plan_.blocks().keys * *share / (ranges * shares_per_range));
    audit_beside_ledger(*share, ranges * shares_per_range);
    if (*share % shares_per_range == 0) {
      audit_ledger({static_cast<uint32_t>(*share / shares_per_range)});
    }
    write_sample(Sample::kNoTick);  // So that an interrupted run reports what it has found.
  }

  // The history checks the answers for the keys that it holds. For the others, the writers left
  // notes on this machine, whether or not they still live.
  if (plan_.sample == 1) return;
  const auto notes = tools::files_below(files_.directory, {kAcknowledgedExtension});
  const std::string counter = fmt::format("audit/{}", notes.front().stem().string());
  while (const auto share = draw(counter, notes.size())) audit_writes(notes[*share]);
}

// Nothing once all have been drawn, or this rank has given up.
std::optional<uint64_t> Worker::draw(std::string_view counter, uint64_t shares) {
  if (audit_failed_ || shares == 0) return std::nullopt;
  const Time due = wall_time() + kAuditPatience;
  const bool is_storing = start_ == Time{};
  const auto number = static_cast<uint64_t>(
      is_storing ? take_number(counter, wall_time() + kLongestStoringCall, due)
                 : take_number(counter, due));
  audit_failed_ |= number == 0;
  return number > 0 && number <= shares ? std::optional(number - 1) : std::nullopt;
}

// Likewise, for work of the whole job. One counter would set the pace of a large one, so its nodes
// form teams, each spread over the job.
std::optional<uint64_t> Worker::draw_share(std::string_view work, uint64_t shares) {
  const uint32_t teams = std::max(plan_.shape.nodes / kNodesInTeam, 1U);
  const uint32_t team = plan_.shape.node_of(self_.rank).value % teams;
  const auto turn = draw(fmt::format("{}/{}", work, team), (shares + teams - 1 - team) / teams);
  return turn ? std::optional(*turn * teams + team) : std::nullopt;
}

void Worker::audit_ledger(core::RangeId range) {
  for (const uint32_t index : read_ledger_index(files_.ledger(), range)) {
    audit_and_count(ledger_.key(index), kEntriesInFlight);
  }
  caller_.work_down_to(0);
}

void Worker::audit_beside_ledger(uint64_t share, uint64_t shares) {
  const uint64_t keys = plan_.audited_keys() - plan_.ledger().keys - plan_.fill_blocks();
  for (uint64_t index = share; index < keys; index += shares) {
    audit_and_count(key_beside_ledger(index), 1);
  }
}

void Worker::audit_and_count(std::string key, size_t window) {
  audit_key(std::move(key), window, [this](const Response& response) {
    ++caller_.findings().audited_keys;
    caller_.findings().audited_bytes += response.value.size;
  });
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

// One key that stays unusable must not hide the state of the others, so they still get a try each.
// A rank stops once nothing answers, or if keys may stay unusable. The report then finds too few
// keys audited.
void Worker::audit_key(std::string key, size_t window,
                       std::function<void(const Response&)> answered) {
  if (audit_failed_) return;
  const auto done = [this, answered = std::move(answered)](const core::Call&,
                                                           const Response& response) {
    if (!is_error(response.status)) {
      unanswered_since_ = core::kNever;
      return answered(response);
    }
    has_met_unusable_key_ = true;
    unanswered_since_ = std::min(unanswered_since_, wall_time());
    audit_failed_ |= plan_.beyond_promises || wall_time() > unanswered_since_ + kAuditPatience;
  };
  caller_.start({.call = {.key = std::move(key)},
                 .retry_until = wall_time() + (has_met_unusable_key_ ? Duration{} : kAuditPatience),
                 .audit = true,
                 .done = done});
  caller_.keep_within(window);
}

}  // namespace holdfast::harness
