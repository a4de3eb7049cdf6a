#pragma once

#include <cstdint>
#include <filesystem>
#include <optional>
#include <set>

#include "snapshot/series.h"

namespace holdfast::tools {

// What operators' commands leave in HOLDFAST_DIR for launchers and for `holdfast serve`.
class JobNotes {
 public:
  explicit JobNotes(std::filesystem::path directory) : directory_(std::move(directory)) {}

  void clear() const;  // Of an earlier job.

  // A rank that is being drained is not restarted where it was. Once it is drained, it may move.
  void note_draining(uint32_t rank) const;
  void note_drained(uint32_t rank) const;
  void forget_drain(uint32_t rank) const;
  [[nodiscard]] std::set<uint32_t> drained_ranks() const;
  // False if the rank is being drained, or the job has finished.
  [[nodiscard]] bool may_restart(uint32_t rank) const;
  // Once the job has finished, the ranks that it ever took back. No other restart has joined it.
  [[nodiscard]] std::optional<std::set<uint32_t>> rejoined_if_finished() const;

  // Where the job is saved, for an operator whose shell lacks the batch script's variables.
  void note_series(const core::SeriesOptions& series) const;
  [[nodiscard]] std::optional<core::SeriesOptions> series() const;

  // The note names the job, so it stops no later one. False if no job has started.
  [[nodiscard]] bool ask_servers_to_stop() const;
  [[nodiscard]] std::filesystem::path stop_note() const;  // Empty if no job has started.

 private:
  [[nodiscard]] std::filesystem::path drain_note(uint32_t rank, const char* stage) const;

  std::filesystem::path directory_;
};

}  // namespace holdfast::tools
