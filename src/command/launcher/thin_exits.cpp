#include "command/launcher/thin_exits.h"

#include "node/directory/launcher_marks.h"
#include "node/guest/attach.h"

namespace holdfast::tools {
namespace {

// A thin rank that ends by `_exit` or a signal leaves no mark of its own. No snapshot lists the
// life that stands for it here, so any resume counts as lacking its writes.
void mark_silent_leavers(const std::filesystem::path& directory,
                         const std::set<core::Rank>& ranks) {
  const std::optional<core::JobRecord> job = core::Directory(directory).read_job();
  if (!job || job->finished) return;
  const core::LauncherMarks marks(directory);
  const core::Numbering numbering = marks.numbering();
  for (const core::Rank rank : ranks) {
    if (numbering.is_thin(numbering.in_store(rank.value)) &&
        marks.thin_life_that_left(rank).empty())
      marks.mark_thin_left(rank, std::to_string(job->launch().value) + ".unknown");
  }
}

}  // namespace

void ThinExits::review(const std::filesystem::path& directory) {
  using namespace std::chrono_literals;
  if (telling_.valid()) {
    if (telling_.wait_for(0s) != std::future_status::ready) return;
    told_ = telling_.get();
  }
  const auto now = std::chrono::steady_clock::now();
  if (exited_.empty() || now < next_) return;
  next_ = now + 1s;
  if (!core::LauncherMarks(directory).numbering().has_thin_ranks()) return;
  telling_ = std::async(std::launch::async, [directory, fresh = std::exchange(unmarked_, {}),
                                             exited = exited_, told = told_] {
    try {
      if (!fresh.empty()) mark_silent_leavers(directory, fresh);
    } catch (const core::StartError&) {  // NOLINT(bugprone-empty-catch): it has no record to read.
    }
    return tell(directory, exited, told);
  });
}

// A program may open one store after another, and each must hear.
ThinExits::Told ThinExits::tell(const std::filesystem::path& directory,
                                const std::set<core::Rank>& exited, Told told) {
  try {
    const std::optional<core::JobRecord> job = core::Directory(directory).read_job();
    if (!job || job->finished) return told;
    if (job->launch().value != told.launch) told = {job->launch().value};
    const core::Numbering numbering = core::LauncherMarks(directory).numbering();
    std::unique_ptr<core::Endpoint> store;
    for (const core::Rank rank : exited) {
      const core::Rank thin = numbering.in_store(rank.value);
      if (!numbering.is_thin(thin) || told.ranks.contains(rank)) continue;
      if (!store) {
        store = core::attach(
            {.dir = directory, .timeout = std::chrono::seconds(1), .launch = told.launch});
      }
      const core::Call call{.op = core::Op::kThinExit, .target = thin.value};
      if (store->run(call).status != core::Status::kOk) break;
      told.ranks.insert(rank);
    }
  } catch (const core::StartError&) {  // NOLINT(bugprone-empty-catch): the next review tries again.
  }
  return told;
}

}  // namespace holdfast::tools
