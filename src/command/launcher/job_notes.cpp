#include "command/launcher/job_notes.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <fmt/format.h>

#include <algorithm>
#include <fstream>

#include "command/launcher/job_view.h"
#include "command/system/files.h"

namespace holdfast::tools {
namespace {

namespace fs = std::filesystem;

constexpr std::string_view kDraining = "draining";
constexpr std::string_view kDrained = "drained";
constexpr std::string_view kUndecided = "undecided";
constexpr std::string_view kMoved = "moved";
constexpr std::string_view kRespawned = "respawned";
constexpr std::string_view kUnsettled = "unsettled";
constexpr std::string_view kStranded = "stranded";
constexpr std::string_view kHeldUp = "held-up";
constexpr std::string_view kStop = "stop";

struct DrainNote {
  fs::path path;
  core::Member who;
  std::string stage;
};

std::vector<DrainNote> notes_in(const fs::path& folder) {
  std::vector<DrainNote> notes;
  std::error_code missing;
  for (const fs::path& path : fs::directory_iterator(folder, missing)) {
    const std::vector<std::string> words = absl::StrSplit(path.filename().string(), '.');
    if (core::Member who; words.size() == 3 && absl::SimpleAtoi(words[0], &who.rank.value) &&
                          absl::SimpleAtoi(words[1], &who.incarnation.value)) {
      notes.push_back({path, who, words[2]});
    }
  }
  return notes;
}

}  // namespace

std::optional<core::JobRecord> JobNotes::record() const {
  return own_ ? own_->record_at_home() : core::Directory(directory_).read_job();
}

// Empty if no job has started, or if another user has taken the name.
fs::path JobNotes::note(std::string_view kind) const {
  const auto job = record();
  return job ? note(kind, job->launch().value) : fs::path();
}

fs::path JobNotes::note(std::string_view kind, uint64_t launch) const {
  const fs::path path = directory_ / fmt::format("holdfast.{}.{:016x}", kind, launch);
  const std::optional<uint32_t> owner = owner_of(path);
  return !owner || owner == owner_of(core::Directory(directory_).job_path()) ? path : fs::path();
}

fs::path JobNotes::drain_note(core::Member who, std::string_view stage) const {
  const fs::path folder = note("drains");
  if (folder.empty()) return {};
  return folder / fmt::format("{}.{}.{}", who.rank.value, who.incarnation.value, stage);
}

void JobNotes::note_draining(core::Member who) const {
  create_directory(note("drains"));
  write_file(drain_note(who, kDraining), "");
}

void JobNotes::note_drained(core::Member who) const { write_file(drain_note(who, kDrained), ""); }

void JobNotes::note_undecided(core::Member who) const {
  std::error_code ignored;
  fs::rename(drain_note(who, kDraining), drain_note(who, kUndecided), ignored);
}

void JobNotes::forget_drain(core::Member who) const {
  for (const std::string_view stage : {kDrained, kDraining, kUndecided})
    remove(drain_note(who, stage));
}

// A full disk must not stop a move, so this renames a note if there is one, and never throws.
void JobNotes::note_moved(core::Member last) const {
  std::error_code ignored;
  const fs::path folder = note("drains");
  for (const DrainNote& each : notes_in(folder)) {
    if (each.who.rank == last.rank) fs::rename(each.path, drain_note(each.who, kMoved), ignored);
  }
  fs::create_directory(folder, ignored);
  std::ofstream{drain_note(last, kMoved)};
}

void JobNotes::note_given_up(uint64_t launch, const std::vector<core::Member>& moved) const {
  const core::Numbering numbering = marks_.numbering();
  core::Directory(directory_)
      .revise_job([&](std::optional<core::JobRecord> job) -> std::optional<core::JobRecord> {
        if (!job || job->launch().value != launch) return std::nullopt;
        for (core::Contact& contact : job->contacts) {
          const core::Rank rank{numbering.in_program(contact.rank)};
          if (std::ranges::count(moved, rank, &core::Member::rank) > 0) contact.up = false;
        }
        return job;
      });
}

std::set<uint32_t> JobNotes::ranks_at(std::string_view stage) const {
  const std::vector<DrainNote> notes = notes_in(note("drains"));
  std::set<core::Member> moved;
  for (const DrainNote& each : notes) {
    if (each.stage == kMoved) moved.insert(each.who);
  }
  std::set<uint32_t> ranks;
  for (const DrainNote& each : notes) {
    const auto later = moved.lower_bound(each.who);
    const bool has_moved = later != moved.end() && later->rank == each.who.rank;
    if (each.stage == stage && !has_moved) ranks.insert(each.who.rank.value);
  }
  return ranks;
}

bool JobNotes::is_draining(uint32_t rank) const { return ranks_at(kDraining).contains(rank); }

bool JobNotes::is_undecided(uint32_t rank) const { return ranks_at(kUndecided).contains(rank); }

std::set<uint32_t> JobNotes::drained_ranks() const { return ranks_at(kDrained); }

bool JobNotes::may_restart(uint32_t rank) const {
  if (const auto job = core::Directory(directory_).read_job()) {
    using enum OwnStores::Whose;
    const uint64_t launch = job->launch().value;
    const OwnStores::Whose whose = own_ ? own_->whose(launch) : kOwn;
    if (whose == kAnothers || (whose == kOwn && (job->finished || marks_.is_lost(launch))))
      return false;
  }
  if (is_draining(rank)) return false;
  if (!is_undecided(rank)) return true;
  const core::ViewPtr view = view_of_job(directory_);
  if (!view) return true;
  const core::Rank own = view->numbering().in_store(rank);
  return own.value >= view->layout().size() || !view->state(own).drained;
}

// A full disk must not stop a restart, so this ignores a failure.
void JobNotes::mark_rank(std::string_view kind, uint32_t rank) const {
  const fs::path folder = note(kind);
  if (folder.empty()) return;
  std::error_code ignored;
  fs::create_directory(folder, ignored);
  std::ofstream{folder / std::to_string(rank)};
}

void JobNotes::unmark_rank(std::string_view kind, uint32_t rank) const {
  const fs::path folder = note(kind);
  std::error_code ignored;
  if (!folder.empty()) fs::remove(folder / std::to_string(rank), ignored);
}

void JobNotes::note_restarting(uint32_t rank) const {
  marks_.forget_opened({rank});
  marks_.forget_found_dead({rank});
  unmark_rank(kStranded, rank);
  mark_rank(kRespawned, rank);
  mark_rank(kUnsettled, rank);
}

void JobNotes::note_settled(uint32_t rank) const { unmark_rank(kUnsettled, rank); }

std::set<uint32_t> JobNotes::unsettled_ranks() const { return marked_ranks(kUnsettled); }

std::set<uint32_t> JobNotes::respawned_ranks() const { return marked_ranks(kRespawned); }

std::set<uint32_t> JobNotes::marked_ranks(std::string_view kind) const {
  std::set<uint32_t> ranks;
  std::error_code missing;
  for (const fs::path& path : fs::directory_iterator(note(kind), missing)) {
    if (uint32_t rank = 0; absl::SimpleAtoi(path.filename().native(), &rank)) ranks.insert(rank);
  }
  return ranks;
}

std::set<uint32_t> JobNotes::waiting_ranks() const {
  std::set<uint32_t> ranks = respawned_ranks();
  std::erase_if(ranks, [&](uint32_t rank) { return has_opened(rank); });
  return ranks;
}

void JobNotes::note_stranded(uint32_t rank) const { mark_rank(kStranded, rank); }

bool JobNotes::is_stranded(uint32_t rank) const {
  const fs::path folder = note(kStranded);
  return !folder.empty() && exists_afresh(folder / std::to_string(rank));
}

bool JobNotes::has_stranded_ranks() const {
  std::error_code missing;
  return fs::directory_iterator(note(kStranded), missing) != fs::directory_iterator();
}

void JobNotes::note_held_up(bool is_held_up) const {
  const fs::path path = note(kHeldUp);
  if (path.empty() || exists_afresh(path) == is_held_up) return;
  std::error_code ignored;
  if (is_held_up) {
    std::ofstream{path};
  } else {
    fs::remove(path, ignored);
  }
}

bool JobNotes::is_held_up(uint32_t rank) const {
  return marks_.has_found_dead({rank}) && !has_opened(rank) && exists_afresh(note(kHeldUp));
}

uint64_t JobNotes::launch() const {
  const auto job = record();
  return job ? job->launch().value : 0;
}

std::string JobNotes::life_that_left(uint32_t rank) const {
  std::string life = marks_.life_that_left({rank});
  const bool is_restart = exists_afresh(note(kRespawned) / std::to_string(rank));
  // A process that has been replaced may leave after its restart has opened.
  if (is_restart && life != marks_.life_that_opened({rank})) return {};
  return life.starts_with(fmt::format("{}.", launch())) ? life : "";
}

std::set<uint32_t> JobNotes::ranks_that_left() const {
  std::set<uint32_t> ranks;
  for (const core::Rank rank : marks_.marked_as_left()) {
    if (!life_that_left(rank.value).empty()) ranks.insert(rank.value);
  }
  return ranks;
}

bool JobNotes::came_too_late(uint32_t rank) const {
  if (has_opened(rank)) return false;
  const auto job = record();
  return job && job->finished && !has_opened(rank);
}

fs::path JobNotes::stop_note() const { return note(kStop); }

bool JobNotes::ask_servers_to_stop() const {
  const fs::path path = stop_note();
  if (!path.empty()) write_file(path, "");
  return !path.empty();
}

}  // namespace holdfast::tools
