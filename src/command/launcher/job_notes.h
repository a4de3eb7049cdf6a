#pragma once

#include <cstdint>
#include <filesystem>
#include <optional>
#include <set>
#include <string>

#include "command/launcher/own_stores.h"
#include "node/directory/directory.h"
#include "node/directory/launcher_marks.h"

namespace holdfast::tools {

// What operators' commands and restarted ranks leave in HOLDFAST_DIR for launchers and for
// `holdfast serve`. A note names the launch on record, so it means nothing to another.
class JobNotes {
 public:
  explicit JobNotes(std::filesystem::path directory) : directory_(std::move(directory)) {}
  // For a launcher, to which a record that is not of its own store counts as none.
  explicit JobNotes(const OwnStores& own) : directory_(own.directory()), own_(own) {}

  // A rank that is being drained is not restarted where it was. Once it is drained, it may move.
  void note_draining(core::Member who) const;
  void note_drained(core::Member who) const;
  // Nobody asks for it any more, but the council may yet grant it. Only the view can tell.
  void note_undecided(core::Member who) const;
  void forget_drain(core::Member who) const;
  // The rank has been given another node. Drains of this process and earlier ones mean nothing any
  // more, even if they are noted later: the job lists the old process until the new one has joined.
  void note_moved(core::Member last) const;
  // Records these ranks as down in place of a store that has died. Its restarts would otherwise
  // wait for them to answer.
  void note_given_up(uint64_t launch, const std::vector<core::Member>& moved) const;
  [[nodiscard]] bool is_draining(uint32_t rank) const;
  [[nodiscard]] bool is_undecided(uint32_t rank) const;
  [[nodiscard]] std::set<uint32_t> drained_ranks() const;
  // False if the rank is being drained, or the job has finished, is lost for good or taken over.
  [[nodiscard]] bool may_restart(uint32_t rank) const;

  void note_restarting(uint32_t rank) const;
  [[nodiscard]] std::set<uint32_t> respawned_ranks() const;
  [[nodiscard]] std::set<uint32_t> waiting_ranks() const;  // Those that have yet to open again.
  // Those that have been restarted since the store last had no more copies to make.
  [[nodiscard]] std::set<uint32_t> unsettled_ranks() const;
  void note_settled(uint32_t rank) const;
  // The rank's launcher is to kill it if it runs, and start it again; see DeadStoreWatch.
  void note_stranded(uint32_t rank) const;
  [[nodiscard]] bool is_stranded(uint32_t rank) const;
  [[nodiscard]] bool has_stranded_ranks() const;
  // Whether restarts wait while another process of the store still runs.
  void note_held_up(bool is_held_up) const;
  // Whether the rank is a restart that could not start a new store for lack of such a process.
  [[nodiscard]] bool is_held_up(uint32_t rank) const;
  [[nodiscard]] bool has_opened(uint32_t rank) const { return marks_.has_opened({rank}); }
  // Names the rank's present process if that has left the store on record; else it is empty.
  [[nodiscard]] std::string life_that_left(uint32_t rank) const;
  [[nodiscard]] std::set<uint32_t> ranks_that_left() const;
  [[nodiscard]] uint64_t launch() const;  // Of the store on record, or 0.
  // Whether the rank's restart has nothing left to join, and would wait for a new job.
  [[nodiscard]] bool came_too_late(uint32_t rank) const;

  // False if no job has started.
  [[nodiscard]] bool ask_servers_to_stop() const;
  [[nodiscard]] std::filesystem::path stop_note() const;  // Empty if no job has started.

 private:
  [[nodiscard]] std::optional<core::JobRecord> record() const;
  [[nodiscard]] std::filesystem::path note(std::string_view kind) const;
  [[nodiscard]] std::filesystem::path note(std::string_view kind, uint64_t launch) const;
  [[nodiscard]] std::filesystem::path drain_note(core::Member who, std::string_view stage) const;
  void mark_rank(std::string_view kind, uint32_t rank) const;
  void unmark_rank(std::string_view kind, uint32_t rank) const;
  [[nodiscard]] std::set<uint32_t> marked_ranks(std::string_view kind) const;
  [[nodiscard]] std::set<uint32_t> ranks_at(std::string_view stage) const;

  std::filesystem::path directory_;
  std::optional<OwnStores> own_;
  core::LauncherMarks marks_{directory_};
};

}  // namespace holdfast::tools
