#include "testing/sim/checks/second_lives.h"

#include <fmt/format.h>

#include <set>

#include "protocol/replication/replica.h"
#include "testing/sim/checks/invariants.h"
#include "testing/sim/checks/players.h"
#include "testing/sim/faults/injector.h"

namespace holdfast::sim {

using harness::Record;

void SecondLives::on_call(const Process& at, const Call& call, const Outcome* outcome) {
  if (outcome == nullptr || !is_write(call.op)) return;
  Epoch& latest = answered_in_[{at.member(), call.key, harness::Fingerprint::of(call.value)}];
  latest = std::max(latest, outcome->epoch);
}

void SecondLives::on_old_values(RangeId range) {
  Time& from = breaks_[range].excused_from;
  from = std::min(from, history_time(cluster_.now()));
  for (const Process& process : cluster_.processes()) {
    const Replica* replica = process.live() ? process.peer().replica(range) : nullptr;
    if (replica == nullptr) continue;
    for (const Entry& entry : replica->tail()) {
      const auto value = harness::Fingerprint::of(entry.value);
      const bool may_be_add = entry.result.number != 0;  // Its call has no value.
      const Epoch answered =
          answered_in_[{entry.id.origin, entry.key, may_be_add ? harness::Fingerprint{} : value}];
      if (stores(entry.effect) &&
          (answered > cluster_.view().epoch() || is_in_doubt(cluster_, range))) {
        uncommitted_.emplace(entry.key, entry.result.version, value);
      }
    }
  }
}

void SecondLives::note_reset(RangeId range) {
  breaks_[range].first_record = history_.records.size();
  breaks_[range].is_reset = true;
}

void SecondLives::begin_on_old_values() {
  for (auto& [range, each] : breaks_) {
    each.first_record = std::min(each.first_record, history_.records.size());
  }
}

// A put of what the get at `read` has found, unless that is nothing.
std::optional<Record> SecondLives::origin_of(size_t read) const {
  Record found = history_.records[read];
  if (found.response.status != Status::kOk) return std::nullopt;
  const auto wrote_it = [&](const Record& call) {
    const auto& [key, request, response] = call;
    const bool is_put = request.op == Op::kPut || request.op == Op::kPutIf;
    return key == found.key &&
           (request.op == Op::kAdd || (is_put && request.value == found.response.value)) &&
           (response.status == Status::kUnknown ||
            (response.status == Status::kOk && response.version == found.response.version));
  };
  // A put that began beside it is recorded later.
  if (std::ranges::any_of(std::span(history_.records).subspan(read), [&](const Record& call) {
        return call.request.op != Op::kAdd && wrote_it(call);
      })) {
    return found;
  }
  if (!uncommitted_.contains(
          {history_.key(found.key), found.response.version, found.response.value}) &&
      std::ranges::none_of(std::span(history_.records).first(read), wrote_it)) {
    throw Violation("old values", fmt::format("\"{}\": nobody wrote what this found: {}",
                                              history_.key(found.key), describe(found)));
  }
  found.request.op = Op::kPut;
  found.request.audit = false;
  found.request.value = std::exchange(found.response.value, {});
  return found;
}

void SecondLives::check() const {
  harness::History first = history_;
  first.records.clear();
  harness::History second = first;
  second.scans.clear();
  std::set<harness::KeyIndex> reborn;
  for (size_t index = 0; index < history_.records.size(); ++index) {
    const Record& record = history_.records[index];
    const auto found = breaks_.find(cluster_.layout().range_of(history_.key(record.key)));
    Break broken = found == breaks_.end() ? Break{} : found->second;
    if (survivors_.contains(history_.key(record.key))) {
      broken.is_reset = false;
      if (broken.excused_from == Break{}.excused_from) broken = {};
    }
    if (index < broken.first_record) {
      first.records.push_back(record);
      // A call with no answer may have had any effect, or none.
      if (record.returned() && record.response.end >= broken.excused_from)
        first.records.back().response = {};
    } else if (broken.is_reset || !reborn.insert(record.key).second ||
               record.request.op != Op::kGet) {
      second.records.push_back(record);
    } else if (const std::optional<Record> origin = origin_of(index)) {
      second.records.push_back(*origin);
    }
  }
  for (const auto& [range, each] : breaks_) {
    std::erase_if(first.scans,
                  [&](const harness::Scan& scan) { return scan.end >= each.excused_from; });
  }
  check_history(first);
  check_history(second);
}

}  // namespace holdfast::sim
