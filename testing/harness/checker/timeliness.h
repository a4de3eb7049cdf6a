#pragma once

#include <span>

#include "testing/harness/checker/checker.h"

namespace holdfast::harness {

// Whom the incidents touched, and when.
class IncidentIndex {
 public:
  IncidentIndex(std::span<const Incident> incidents, Duration grace);

  [[nodiscard]] bool is_healthy(core::Rank rank, Time begin, Time end) const;
  [[nodiscard]] bool may_have_stopped(core::Rank rank, Time begin, Time end) const;
  [[nodiscard]] Duration time_running(core::Rank rank, Time begin, Time end) const;

 private:
  [[nodiscard]] bool touches(const Incident& incident, Time begin, Time end) const {
    return incident.begin <= end && begin - grace_ <= incident.end;
  }
  [[nodiscard]] std::span<const Incident* const> incidents_of(core::Rank rank) const;

  absl::flat_hash_map<core::Rank, std::vector<const Incident*>> incidents_;  // By start.
  Duration grace_;
};

constexpr bool is_error(core::Status status) {
  return status == core::Status::kUnavailable || status == core::Status::kUnknown;
}

// P4, over a whole history.
void check_deadlines(const History& history, const IncidentIndex& incident_index,
                     const Limits& limits, Verdict& verdict);
// P5 and the stall, for one key's calls as they were recorded.
void check_stalls(const std::string& key, std::span<const Record> calls,
                  const IncidentIndex& incident_index, const Limits& limits, Verdict& verdict);

}  // namespace holdfast::harness
