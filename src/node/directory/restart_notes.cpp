#include "node/directory/restart_notes.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <fmt/format.h>

#include <filesystem>
#include <fstream>

#include "base/checksum.h"
#include "base/errors.h"
#include "node/directory/directory.h"
#include "node/runtime/descriptor.h"
#include "wire/codec.h"

namespace holdfast::core {
namespace {

namespace fs = std::filesystem;

constexpr size_t kMaxNoteBytes = 512;
constexpr std::string_view kNotesPrefix = "holdfast.restarts.";
constexpr std::string_view kThin = "thin";
constexpr std::string_view kLowered = "lowered";
constexpr std::string_view kFirstNote = "launched";

fs::path folder_of(const std::string& directory, const Secret& job) {
  return fs::path(directory) / fmt::format("{}{:016x}", kNotesPrefix, hash_of(encode(job)));
}

// A note that exists is left alone, and its name alone is enough to keep `recover` safe.
void write_note(const fs::path& path, const std::string& bytes) {
  std::error_code ignored;  // Creating the file gives the reason.
  fs::create_directories(path.parent_path(), ignored);
  if (fs::exists(path, ignored)) return;
  if (std::ofstream file(path); file) return void(file << bytes);
  throw StartError(
      fmt::format("cannot write {:?} ({}); every rank must be able to write in "
                  "HOLDFAST_DIR",
                  path.string(), error_text(errno)));
}

// A note's name is two numbers and its kind.
struct Note {
  fs::path path;
  uint32_t first = 0;
  uint32_t second = 0;
  std::string kind;
};

std::vector<Note> notes_in(const fs::path& folder) {
  std::error_code error;
  std::vector<Note> notes;
  for (const fs::directory_entry& entry : fs::directory_iterator(folder, error)) {
    const std::vector<std::string> words = absl::StrSplit(entry.path().filename().string(), '.');
    Note note{entry.path()};
    if (words.size() >= 3 && absl::SimpleAtoi(words[0], &note.first) &&
        absl::SimpleAtoi(words[1], &note.second)) {
      note.kind = words[2];
      notes.push_back(std::move(note));
    }
  }
  if (!error || error == std::errc::no_such_file_or_directory) return notes;
  throw StartError(fmt::format("cannot read {:?} ({})", folder.string(), error.message()));
}

std::vector<Lowering> lowerings_in(const std::string& directory, const Secret& job) {
  std::vector<Lowering> lowerings;
  for (const Note& note : notes_in(folder_of(directory, job))) {
    if (note.kind == kLowered) lowerings.push_back({note.first, note.second});
  }
  return lowerings;
}

}  // namespace

void note_restart(const std::string& directory, const Secret& job, const Restart& restart) {
  const auto [rank, incarnation] = restart.member;
  write_note(folder_of(directory, job) / fmt::format("{}.{}.{}", rank.value, incarnation.value,
                                                     restart.moved ? "moved" : "stayed"),
             encode(restart));
}

std::vector<Restart> restarts_in(const std::string& directory, const Secret& job) {
  std::vector<Restart> restarts;
  for (const Note& note : notes_in(folder_of(directory, job))) {
    if (note.kind == kThin || note.kind == kLowered) continue;
    std::string bytes(kMaxNoteBytes, '\0');
    bytes.resize(std::ifstream(note.path).read(bytes.data(), kMaxNoteBytes).gcount());
    Restart details = decode<Restart>(bytes).value_or(Restart{});
    restarts.push_back({Member{{note.first}, {note.second}}, note.kind == "moved",
                        std::move(details.node), details.address, details.listener});
  }
  return restarts;
}

void note_thinning(const std::string& directory, const Secret& job, const Thinning& thinning) {
  write_note(folder_of(directory, job) /
                 fmt::format("{}.{}.{}", thinning.range.value, thinning.generation.value, kThin),
             "");
}

void note_lowering(const std::string& directory, const Secret& job, const Lowering& lowering) {
  write_note(folder_of(directory, job) /
                 fmt::format("{}.{}.{}", lowering.era_count, lowering.epoch_value, kLowered),
             "");
}

void write_first_note(const std::string& directory, const Secret& job) {
  write_note(folder_of(directory, job) / kFirstNote, "");
}

bool has_first_note(const std::string& directory, const Secret& job) {
  std::error_code ignored;  // A note that cannot be seen counts as missing.
  return fs::exists(folder_of(directory, job) / kFirstNote, ignored);
}

bool has_any_notes(const std::string& directory) {
  std::error_code ignored;
  for (fs::directory_iterator file(directory, ignored); file != end(file);
       file.increment(ignored)) {
    if (file->path().filename().native().starts_with(kNotesPrefix)) return true;
  }
  return false;
}

void remove_notes(const std::string& directory, const Secret& job) {
  std::error_code ignored;
  fs::remove(folder_of(directory, job) / kFirstNote, ignored);
  fs::remove_all(folder_of(directory, job), ignored);
}

std::vector<Thinning> thinnings_in(const std::string& directory, const Secret& job) {
  std::vector<Thinning> thinnings;
  for (const Note& note : notes_in(folder_of(directory, job))) {
    if (note.kind == kThin) thinnings.push_back({{note.first}, {note.second}});
  }
  return thinnings;
}

std::vector<Restart> processes_on_record(const std::string& directory, const Secret& job) {
  std::vector<Restart> all = restarts_in(directory, job);
  if (const auto record = Directory(directory).read_job(); record && record->secret == job) {
    for (const Contact& each : record->contacts) {
      all.push_back({.member = {each.rank, each.incarnation},
                     .address = each.address,
                     .listener = each.listener});
    }
  }
  return all;
}

Recovery recovery_on_record(const std::string& directory, const Secret& job,
                            std::vector<Rank> dead) {
  return {.dead = std::move(dead),
          .restarts = restarts_in(directory, job),
          .thinnings = thinnings_in(directory, job),
          .lowerings = lowerings_in(directory, job),
          .notes_are_missing = !has_first_note(directory, job)};
}

}  // namespace holdfast::core
