#pragma once

#include <filesystem>
#include <optional>
#include <string>
#include <vector>

#include "base/types.h"
#include "wire/batch_job.h"
#include "wire/numbering.h"

// Files in HOLDFAST_DIR by which ranks tell their launcher how they fared, and it tells rank 0.
// A failure to write or remove one is ignored.
namespace holdfast::core {

// Names one membership of a rank, as LAUNCH.INCARNATION.
std::string life_name(uint64_t launch, Incarnation incarnation);

// A `holdfast launch`, named as in StoreOwner.
struct RunningLaunch {
  BatchJob job;
  std::string stage;
  std::string turn;
  bool is_chained = false;  // HOLDFAST_RESTORE names its series.
};

class LauncherMarks {
 public:
  explicit LauncherMarks(std::filesystem::path directory) : directory_(std::move(directory)) {}

  // The launcher found no job on record, and no store has opened here since. So a record that is
  // missing has not been lost.
  void mark_unused() const;
  void forget_unused() const;
  [[nodiscard]] bool is_unused() const;

  // For ranks from which a wrapper hides `launch`'s variables.
  void mark_running(const RunningLaunch& launch) const;
  void forget_running() const;
  [[nodiscard]] std::optional<RunningLaunch> running_launch() const;

  // A restart that has not opened the store by the time that the job finishes has come too late.
  void mark_opened(Rank rank, const std::string& life) const;
  void forget_opened(Rank rank) const;
  [[nodiscard]] bool has_opened(Rank rank) const;
  [[nodiscard]] std::string life_that_opened(Rank rank) const;

  // A process has left the store, and may work on. Its stand-in needs the `settings` that it had.
  void mark_left(Rank rank, const std::string& life, const std::string& settings) const;
  void forget_left(Rank rank) const;
  [[nodiscard]] std::vector<Rank> marked_as_left() const;
  [[nodiscard]] std::string life_that_left(Rank rank) const;
  // Empty unless this user wrote them.
  [[nodiscard]] std::string settings_of_leaver(Rank rank) const;

  // A thin rank has ended without close. A store resumes without it, and so may lack its writes.
  // The mark goes if the rank runs again, or if the snapshot for the resume is known to have them.
  void mark_thin_left(Rank rank, const std::string& life) const;
  void forget_thin_left(Rank rank) const;
  [[nodiscard]] std::string thin_life_that_left(Rank rank) const;
  [[nodiscard]] std::vector<Rank> thin_leavers_of(uint64_t launch) const;

  // The launcher has restarted the rank on another node, while that life may go on. It evicts it
  // once no data needs it.
  enum class Move : uint8_t { kNone, kSpared, kEvicted };
  void mark_moved(Rank rank, const std::string& life, Move move) const;
  [[nodiscard]] Move move_of(Rank rank, const std::string& life) const;

  // The launcher is about to start this life of a member, in place of all earlier ones.
  void mark_restarted(uint64_t launch, const GuestLife& life) const;
  [[nodiscard]] bool has_replaced(uint64_t launch, const GuestLife& life) const;

  // A restart has proved the store dead, and then failed to start a new one with the others.
  void mark_found_dead(Rank rank) const;
  void forget_found_dead(Rank rank) const;
  [[nodiscard]] bool has_found_dead(Rank rank) const;

  // This life of rank 0 has been in that launch, so a later store that it opens is meant to be new.
  void mark_lived(uint64_t launch, uint32_t restarts) const;
  [[nodiscard]] bool has_lived(uint64_t launch, uint32_t restarts) const;

  // All ranks of that launch have died, and it cannot be resumed. So restarts are of no use.
  void mark_lost(uint64_t launch) const;
  [[nodiscard]] bool is_lost(uint64_t launch) const;

  // The name of the Presence that a launcher holds if it restarts this directory's ranks.
  [[nodiscard]] std::string respawner_name() const;

  // And of the one that a job holds on each of its hosts, as its files may be removed.
  [[nodiscard]] std::string job_name() const;

  // That of the store which rank 0 has last begun to open. Launchers count as the program does.
  void note_numbering(const Numbering& numbering) const;
  [[nodiscard]] Numbering numbering() const;

  // The ranks that have exited before the launch, each with what to say if it had not arrived.
  // Earliest first, as that one may have caused the others.
  using Exits = std::vector<std::pair<Rank, std::string>>;
  void note_exits(const Exits& exits) const;
  void forget_exits() const;
  [[nodiscard]] Exits exits() const;

 private:
  void mark(const std::string& name, const std::string& text = {}) const;
  [[nodiscard]] std::string text_of(const std::string& name) const;
  void forget(const std::string& name) const;
  [[nodiscard]] std::vector<Rank> ranks_marked(std::string_view prefix) const;
  [[nodiscard]] bool is_marked(const std::string& name) const;

  std::filesystem::path directory_;
};

// The file in which the stores of one `holdfast launch` note where they save, as the program may
// have chosen another place than the batch script. Newest first, each with its launch.
void note_series(const std::filesystem::path& file, uint64_t launch, const std::string& series);
std::vector<std::pair<uint64_t, std::string>> noted_series(const std::filesystem::path& file);
// Whether `open` has succeeded for any of them. One whose restore failed has not used the snapshot.
void note_open_store(const std::filesystem::path& file);
bool has_noted_open_store(const std::filesystem::path& file);
// The program or a wrapper may set HOLDFAST_SNAPSHOT_EVERY, where `launch` does not see it.
void note_periodic_saves(const std::filesystem::path& file);
bool has_noted_periodic_saves(const std::filesystem::path& file);
// The launch's emergency save has begun, and would miss a store that opened later.
void note_ending(const std::filesystem::path& file);
bool has_noted_ending(const std::filesystem::path& file);
// A store has left a requeue's snapshot to another. It is unused if no other has opened.
void note_resume_passed_over(const std::filesystem::path& file);
bool has_resume_gone_unused(const std::filesystem::path& file);

}  // namespace holdfast::core
