#include "directory/file_claim.h"

#include <fmt/format.h>
#include <unistd.h>

#include <thread>
#include <vector>

#include "runtime/handshake.h"

namespace holdfast::core {
namespace {

namespace fs = std::filesystem;

// A holder has only one file to read and one to rename.
constexpr auto kClaimPoll = std::chrono::milliseconds(10);
constexpr int kPollsBeforeEviction = 50;
constexpr int kMaxClaimPolls = 3000;

std::vector<fs::path> entries_of(const fs::path& directory) {
  std::vector<fs::path> entries;
  std::error_code gone;
  for (fs::directory_iterator entry(directory, gone); entry != end(entry); entry.increment(gone)) {
    entries.push_back(entry->path());
  }
  return entries;
}

bool has_vanished(const std::error_code& error) {
  return error.value() == ENOENT || error.value() == ESTALE;
}

}  // namespace

FileClaim::FileClaim(fs::path file)
    : file_(std::move(file)),
      name_(fmt::format("{:x}", random_number())),
      own_(file_.parent_path() / fmt::format(".{}.{}", file_.filename().native(), name_)),
      claim_(file_.native() + ".claim") {
  fs::create_directories(own_);
}

FileClaim::~FileClaim() {
  for (const fs::path* directory : {&own_, &claim_}) {
    unlink((*directory / name_).c_str());
    rmdir(directory->c_str());  // Fails if another process has claimed it since.
  }
}

void FileClaim::acquire() {
  std::vector<fs::path> holders;
  for (int polls = 0, unchanged = 0;; ++polls) {
    std::error_code error;
    fs::rename(own_, claim_, error);
    // NFS may report a rename as failed when it has only repeated it. If not, commit() fails.
    if (!error || error.value() == ENOENT) return;
    const bool held = error.value() == ENOTEMPTY || error.value() == EEXIST || has_vanished(error);
    if (!held || polls == kMaxClaimPolls) throw fs::filesystem_error("claim", claim_, error);
    unchanged = std::exchange(holders, entries_of(claim_)) == holders ? unchanged + 1 : 0;
    if (unchanged >= kPollsBeforeEviction) {
      for (const fs::path& holder : holders) unlink(holder.c_str());
    }
    std::this_thread::sleep_for(kClaimPoll);
  }
}

bool FileClaim::commit() {
  std::error_code error;
  fs::rename(claim_ / name_, file_, error);
  if (error && !has_vanished(error)) throw fs::filesystem_error("commit", file_, error);
  return !error;
}

}  // namespace holdfast::core
