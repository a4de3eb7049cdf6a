#include "directory/restart_notes.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <fmt/format.h>

#include <filesystem>
#include <fstream>

#include "base/checksum.h"
#include "base/errors.h"
#include "runtime/descriptor.h"
#include "wire/codec.h"

namespace holdfast::core {
namespace {

namespace fs = std::filesystem;

constexpr size_t kMaxNoteBytes = 512;

fs::path folder_of(const std::string& directory, const Secret& job) {
  return fs::path(directory) / fmt::format("holdfast.restarts.{:016x}", hash_of(encode(job)));
}

}  // namespace

void note_restart(const std::string& directory, const Secret& job, const Restart& restart) {
  const auto [rank, incarnation] = restart.member;
  const fs::path path =
      folder_of(directory, job) /
      fmt::format("{}.{}.{}", rank.value, incarnation.value, restart.moved ? "moved" : "stayed");
  std::error_code ignored;  // Creating the file gives the reason.
  fs::create_directory(path.parent_path(), ignored);
  // A note that exists is left alone, and its name alone is enough to keep `recover` safe.
  if (fs::exists(path, ignored)) return;
  if (std::ofstream file(path); file) return void(file << encode(restart));
  throw StartError(
      fmt::format("cannot write {:?} ({}); a restarted rank must be able to write in "
                  "HOLDFAST_DIR",
                  path.string(), error_text(errno)));
}

std::vector<Restart> restarts_in(const std::string& directory, const Secret& job) {
  const fs::path folder = folder_of(directory, job);
  std::error_code error;
  std::vector<Restart> restarts;
  for (const fs::directory_entry& entry : fs::directory_iterator(folder, error)) {
    const std::vector<std::string> words = absl::StrSplit(entry.path().filename().string(), '.');
    Member member;
    if (words.size() >= 3 && absl::SimpleAtoi(words[0], &member.rank.value) &&
        absl::SimpleAtoi(words[1], &member.incarnation.value)) {
      std::string bytes(kMaxNoteBytes, '\0');
      bytes.resize(std::ifstream(entry.path()).read(bytes.data(), kMaxNoteBytes).gcount());
      Restart details = decode<Restart>(bytes).value_or(Restart{});
      restarts.push_back({member, words[2] == "moved", std::move(details.node), details.address});
    }
  }
  if (!error || error == std::errc::no_such_file_or_directory) return restarts;
  throw StartError(fmt::format("cannot read {:?} ({})", folder.string(), error.message()));
}

}  // namespace holdfast::core
