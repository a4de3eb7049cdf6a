#include "node/directory/launcher_marks.h"

#include <absl/strings/numbers.h>
#include <fmt/format.h>
#include <sys/stat.h>
#include <unistd.h>

#include <atomic>
#include <fstream>

#include "base/checksum.h"

namespace holdfast::core {
namespace {

constexpr const char* kMarksFolder = "holdfast.marks";
constexpr const char* kExitsMark = "exits";
constexpr const char* kNumberingMark = "numbering";
constexpr const char* kUnusedMark = "unused";
constexpr const char* kRunningMark = "launch";
constexpr const char* kOpenStoreSuffix = ".opened";
constexpr const char* kPeriodicSuffix = ".periodic";
constexpr const char* kEndingSuffix = ".ending";
constexpr const char* kPassedOverSuffix = ".passed-over";
constexpr std::string_view kLeftMark = "left.";
constexpr std::string_view kThinLeftMark = "thin-left.";

std::string opened_mark(Rank rank) { return fmt::format("opened.{}", rank.value); }
std::string left_mark(Rank rank) { return fmt::format("{}{}", kLeftMark, rank.value); }
std::string thin_left_mark(Rank rank) { return fmt::format("{}{}", kThinLeftMark, rank.value); }
std::string moved_mark(Rank rank, LauncherMarks::Move move) {
  return fmt::format("{}.{}", move == LauncherMarks::Move::kEvicted ? "evicted" : "spared",
                     rank.value);
}
std::string found_dead_mark(Rank rank) { return fmt::format("found-dead.{}", rank.value); }
std::string lived_mark(uint64_t launch, uint32_t restarts) {
  return fmt::format("lived.{:016x}.{}", launch, restarts);
}
std::string member_marks(uint64_t launch, uint32_t member) {
  return fmt::format("member.{:016x}.{}.", launch, member);
}
std::string lost_mark(uint64_t launch) { return fmt::format("lost.{:016x}", launch); }

// The last launch that this process has been in as rank 0. Its program may remove the mark.
std::atomic<uint64_t> last_lived = 0;

}  // namespace

std::string life_name(uint64_t launch, Incarnation incarnation) {
  return fmt::format("{}.{}", launch, incarnation.value);
}

void LauncherMarks::mark(const std::string& name, const std::string& text) const {
  if (directory_.empty()) return;
  std::error_code ignored;
  create_directory(directory_ / kMarksFolder, ignored);
  std::ofstream(directory_ / kMarksFolder / name) << text;
}

std::string LauncherMarks::text_of(const std::string& name) const {
  std::string text;
  if (is_marked(name)) std::ifstream(directory_ / kMarksFolder / name) >> text;
  return text;
}

bool LauncherMarks::is_marked(const std::string& name) const {
  // Opening the folder gets past an NFS client's memory of a name that was missing.
  std::error_code ignored;
  const std::filesystem::directory_iterator afresh(directory_ / kMarksFolder, ignored);
  return exists(directory_ / kMarksFolder / name, ignored);
}

void LauncherMarks::forget(const std::string& name) const {
  std::error_code ignored;
  if (!directory_.empty()) remove(directory_ / kMarksFolder / name, ignored);
}

void LauncherMarks::mark_unused() const { mark(kUnusedMark); }
void LauncherMarks::forget_unused() const { forget(kUnusedMark); }
bool LauncherMarks::is_unused() const { return !directory_.empty() && is_marked(kUnusedMark); }

void LauncherMarks::mark_running(const RunningLaunch& launch) const {
  mark(kRunningMark, fmt::format("{} {} {} {} {:d}", launch.job.id, launch.job.run, launch.stage,
                                 launch.turn, launch.is_chained));
}
void LauncherMarks::forget_running() const { forget(kRunningMark); }

std::optional<RunningLaunch> LauncherMarks::running_launch() const {
  if (directory_.empty() || !is_marked(kRunningMark)) return std::nullopt;
  std::ifstream file(directory_ / kMarksFolder / kRunningMark);
  RunningLaunch launch;
  file >> launch.job.id >> launch.job.run >> launch.stage >> launch.turn >> launch.is_chained;
  return file ? std::optional(launch) : std::nullopt;
}

void LauncherMarks::mark_opened(Rank rank, const std::string& life) const {
  mark(opened_mark(rank), life);
}
bool LauncherMarks::has_opened(Rank rank) const { return is_marked(opened_mark(rank)); }
void LauncherMarks::forget_opened(Rank rank) const { forget(opened_mark(rank)); }

std::string LauncherMarks::life_that_opened(Rank rank) const { return text_of(opened_mark(rank)); }

void LauncherMarks::mark_left(Rank rank, const std::string& life,
                              const std::string& settings) const {
  mark(left_mark(rank), life + '\n' + settings);
}
void LauncherMarks::forget_left(Rank rank) const { forget(left_mark(rank)); }
std::string LauncherMarks::life_that_left(Rank rank) const { return text_of(left_mark(rank)); }

void LauncherMarks::mark_thin_left(Rank rank, const std::string& life) const {
  mark(thin_left_mark(rank), life);
}
void LauncherMarks::forget_thin_left(Rank rank) const { forget(thin_left_mark(rank)); }
std::string LauncherMarks::thin_life_that_left(Rank rank) const {
  return text_of(thin_left_mark(rank));
}

std::vector<Rank> LauncherMarks::thin_leavers_of(uint64_t launch) const {
  std::vector<Rank> ranks = ranks_marked(kThinLeftMark);
  std::erase_if(ranks, [&, prefix = fmt::format("{}.", launch)](Rank rank) {
    return !thin_life_that_left(rank).starts_with(prefix);
  });
  return ranks;
}

std::vector<Rank> LauncherMarks::marked_as_left() const { return ranks_marked(kLeftMark); }

std::vector<Rank> LauncherMarks::ranks_marked(std::string_view prefix) const {
  std::vector<Rank> ranks;
  std::error_code missing;
  for (const auto& file : std::filesystem::directory_iterator(directory_ / kMarksFolder, missing)) {
    const std::string name = file.path().filename();
    if (Rank rank;
        name.starts_with(prefix) && absl::SimpleAtoi(name.substr(prefix.size()), &rank.value)) {
      ranks.push_back(rank);
    }
  }
  return ranks;
}

std::string LauncherMarks::settings_of_leaver(Rank rank) const {
  const std::filesystem::path path = directory_ / kMarksFolder / left_mark(rank);
  if (struct stat facts{}; lstat(path.c_str(), &facts) != 0 || facts.st_uid != geteuid()) return {};
  std::ifstream file(path);
  std::string life;
  std::getline(file, life);
  return {std::istreambuf_iterator<char>(file), {}};
}

void LauncherMarks::mark_moved(Rank rank, const std::string& life, Move move) const {
  if (move_of(rank, life) != move) mark(moved_mark(rank, move), life);
}

LauncherMarks::Move LauncherMarks::move_of(Rank rank, const std::string& life) const {
  for (const Move move : {Move::kEvicted, Move::kSpared}) {
    if (text_of(moved_mark(rank, move)) == life) return move;
  }
  return Move::kNone;
}

void LauncherMarks::mark_restarted(uint64_t launch, const GuestLife& life) const {
  mark(member_marks(launch, life.member) + std::to_string(life.start));
}

bool LauncherMarks::has_replaced(uint64_t launch, const GuestLife& life) const {
  const std::string prefix = member_marks(launch, life.member);
  std::error_code ignored;
  for (std::filesystem::directory_iterator file(directory_ / kMarksFolder, ignored);
       file != end(file); file.increment(ignored)) {
    const std::string name = file->path().filename();
    uint64_t start = 0;
    if (name.starts_with(prefix) && absl::SimpleAtoi(name.substr(prefix.size()), &start) &&
        start > life.start) {
      return true;
    }
  }
  return false;
}

void LauncherMarks::mark_found_dead(Rank rank) const { mark(found_dead_mark(rank)); }
bool LauncherMarks::has_found_dead(Rank rank) const { return is_marked(found_dead_mark(rank)); }
void LauncherMarks::forget_found_dead(Rank rank) const { forget(found_dead_mark(rank)); }

void LauncherMarks::mark_lived(uint64_t launch, uint32_t restarts) const {
  last_lived = launch;
  mark(lived_mark(launch, restarts));
}
bool LauncherMarks::has_lived(uint64_t launch, uint32_t restarts) const {
  return last_lived == launch || is_marked(lived_mark(launch, restarts));
}

void LauncherMarks::mark_lost(uint64_t launch) const { mark(lost_mark(launch)); }
bool LauncherMarks::is_lost(uint64_t launch) const { return is_marked(lost_mark(launch)); }

std::string LauncherMarks::respawner_name() const {
  std::error_code ignored;
  return fmt::format("holdfast-respawner/{:x}", hash_of(canonical(directory_, ignored).native()));
}

std::string LauncherMarks::job_name() const {
  std::error_code ignored;
  const std::filesystem::path marks = absolute(directory_, ignored) / kMarksFolder;
  return fmt::format("holdfast-job/{:x}", hash_of(weakly_canonical(marks, ignored).native()));
}

void LauncherMarks::note_numbering(const Numbering& numbering) const {
  if (numbering == this->numbering()) return;
  if (!numbering.has_thin_ranks()) return forget(kNumberingMark);
  mark(kNumberingMark,
       fmt::format("{} {} {}\n", numbering.size, numbering.per_node, numbering.storers_per_node));
}

Numbering LauncherMarks::numbering() const {
  Numbering read;
  if (directory_.empty() || !is_marked(kNumberingMark)) return {};
  std::ifstream(directory_ / kMarksFolder / kNumberingMark) >> read.size >> read.per_node >>
      read.storers_per_node;
  return read.storers_per_node > 0 && read.per_node > read.storers_per_node ? read : Numbering{};
}

void LauncherMarks::note_exits(const Exits& exits) const {
  mark(kExitsMark);
  std::ofstream file(directory_ / kMarksFolder / kExitsMark);
  for (const auto& [rank, text] : exits) file << fmt::format("{} {}\n", rank.value, text);
}

void LauncherMarks::forget_exits() const { forget(kExitsMark); }

LauncherMarks::Exits LauncherMarks::exits() const {
  Exits exits;
  if (directory_.empty() || !is_marked(kExitsMark)) return exits;
  std::ifstream file(directory_ / kMarksFolder / kExitsMark);
  Rank rank;
  for (std::string text; file >> rank.value && std::getline(file.ignore(), text) && !file.eof();) {
    exits.emplace_back(rank, text);
  }
  return exits;
}

void note_series(const std::filesystem::path& file, uint64_t launch, const std::string& series) {
  std::ofstream(file, std::ios::app) << fmt::format("{} {}", launch, series) << '\0';
}

void note_open_store(const std::filesystem::path& file) {
  const std::ofstream mark(file.native() + kOpenStoreSuffix, std::ios::app);
}

bool has_noted_open_store(const std::filesystem::path& file) {
  return std::ifstream(file.native() + kOpenStoreSuffix).is_open();
}

void note_periodic_saves(const std::filesystem::path& file) {
  const std::ofstream mark(file.native() + kPeriodicSuffix, std::ios::app);
}

bool has_noted_periodic_saves(const std::filesystem::path& file) {
  return std::ifstream(file.native() + kPeriodicSuffix).is_open();
}

void note_ending(const std::filesystem::path& file) {
  const std::ofstream mark(file.native() + kEndingSuffix, std::ios::app);
}

bool has_noted_ending(const std::filesystem::path& file) {
  return std::ifstream(file.native() + kEndingSuffix).is_open();
}

void note_resume_passed_over(const std::filesystem::path& file) {
  const std::ofstream mark(file.native() + kPassedOverSuffix, std::ios::app);
}

bool has_resume_gone_unused(const std::filesystem::path& file) {
  return std::ifstream(file.native() + kPassedOverSuffix).is_open() && !has_noted_open_store(file);
}

std::vector<std::pair<uint64_t, std::string>> noted_series(const std::filesystem::path& file) {
  std::vector<std::pair<uint64_t, std::string>> noted;
  std::ifstream notes(file);
  uint64_t launch = 0;
  for (std::string series; notes >> launch && std::getline(notes.ignore(), series, '\0');) {
    if (!notes.eof()) noted.emplace(noted.begin(), launch, series);
  }
  return noted;
}

}  // namespace holdfast::core
