#include "node/directory/file_claim.h"

#include <fmt/format.h>
#include <unistd.h>

#include <algorithm>
#include <thread>

#include "node/runtime/handshake.h"

namespace holdfast::core {
namespace {

namespace fs = std::filesystem;

// A holder has only one file to read and one to rename.
constexpr auto kClaimPoll = std::chrono::milliseconds(10);
constexpr int kPollsBeforeEviction = 50;
constexpr int kMaxClaimPolls = 3000;

// False if the file is gone. NFS may also say so of a rename that it has only repeated.
bool move_file(const fs::path& from, const fs::path& to) {
  std::error_code error;
  fs::rename(from, to, error);
  if (error && error.value() != ENOENT && error.value() != ESTALE) {
    throw fs::filesystem_error("rename", to, error);
  }
  return !error;
}

}  // namespace

FileClaim::FileClaim(fs::path file)
    : file_(std::move(file)), bid_prefix_(fmt::format(".{}.bid.", file_.filename().native())) {
  const std::string name = fmt::format("{:016x}", random_number());
  draft_ = file_.parent_path() / fmt::format(".{}.{}", file_.filename().native(), name);
  bid_ = file_.parent_path() / (bid_prefix_ + name);
  fs::create_directories(file_.parent_path());
}

FileClaim::~FileClaim() {
  unlink(draft_.c_str());
  unlink(bid_.c_str());
}

std::vector<fs::path> FileClaim::rival_bids() const {
  std::vector<fs::path> bids;
  for (const fs::path& entry : fs::directory_iterator(file_.parent_path())) {
    if (entry.filename().native().starts_with(bid_prefix_) && entry != bid_) bids.push_back(entry);
  }
  std::ranges::sort(bids);
  return bids;
}

// Of bids that meet, the lowest stays and the others wait until there is none.
void FileClaim::acquire() {
  std::vector<fs::path> rivals;
  bool has_bid = false;
  for (int polls = 0, unchanged = 0; polls < kMaxClaimPolls; ++polls) {
    if (!has_bid && rivals.empty()) {
      move_file(draft_, bid_);
      has_bid = true;
    }
    unchanged = std::exchange(rivals, rival_bids()) == rivals ? unchanged + 1 : 0;
    if (rivals.empty() && has_bid) return;
    if (rivals.empty()) continue;
    if (has_bid && rivals.front() < bid_) {
      move_file(bid_, draft_);
      has_bid = false;
    }
    if (unchanged >= kPollsBeforeEviction) {
      for (const fs::path& rival : rivals) unlink(rival.c_str());
    }
    std::this_thread::sleep_for(kClaimPoll);
  }
  throw fs::filesystem_error("claim", file_,
                             std::make_error_code(std::errc::device_or_resource_busy));
}

bool FileClaim::commit_as(const fs::path& file) { return move_file(bid_, file); }

}  // namespace holdfast::core
