#pragma once

#include <gtest/gtest.h>

#include <map>
#include <mutex>
#include <random>

#include "command/system/files.h"
#include "protocol/membership/view/view.h"
#include "protocol/storage/row.h"
#include "snapshot/save_news.h"
#include "snapshot/writer.h"
#include "tests/support/checks.h"

namespace holdfast::core {

// A key's version and bytes.
using Contents = std::map<std::string, std::pair<Version, std::string>>;

// A whole job behind one endpoint, with the faults that the real one may show its callers.
class FakeJob : public Endpoint {
 public:
  static constexpr uint32_t kRanges = 5;

  explicit FakeJob(Contents contents = {});
  ~FakeJob() override { shutdown(); }

  using Endpoint::run;
  void run(std::span<Call> calls, std::span<Outcome> outcomes) override;
  void start(const CallSource& source, std::function<void(size_t, Outcome&&)> done) override;
  void cancel_waits(const void*) override { FAIL(); }
  bool drive(const std::function<bool()>& ready, Duration) override { return ready(); }
  void shutdown() override;

  [[nodiscard]] Contents contents();
  void set_contents(Contents contents);

  // The rank whose calls this thread makes.
  static inline thread_local Rank caller;

  // Set these before the first call, or from `intercept`.
  Generation generation{1};
  ViewPtr view;  // For Op::kLoaded.
  SavePlan plan;
  LastSave last_save;
  SaveNewsLog news;
  size_t page_items = 2;
  uint32_t draw = 0;  // Of every block's digest.
  unsigned fault_percent = 0;
  size_t primary = 0;  // Which of two hosts answers Op::kSnapshot.
  // May answer a call in the job's place. It runs under the job's lock.
  std::function<std::optional<Outcome>(const Call&)> intercept;
  std::function<void(const Call&, Outcome&)> amend;  // May change an answer of run(). Likewise.

 private:
  Outcome answer(const Call& call);
  Outcome apply(const Call& call);
  [[nodiscard]] Page export_page(const Call& call) const;

  std::recursive_mutex mutex_;
  Contents contents_;
  std::array<std::map<Cursor, Contents::const_iterator>, kRanges> tables_;
  std::minstd_rand random_;
  std::array<SnapshotWriter, 2> hosts_;
};

// Gives each test an empty directory.
class SnapshotTest : public testing::Test {
 protected:
  const tools::ScratchDirectory scratch;
  const std::filesystem::path root = scratch.path();
  const std::filesystem::path path = root / "saved";
};

// Keys and values of the shortest and of awkward kinds, with `rows` ordinary ones.
Contents sample_contents(size_t rows);
// Adds `count` blocks of the least size, each different for each `seed`.
Contents with_blocks(Contents contents, size_t count, uint32_t seed = 0);
Contents contents_of(const std::filesystem::path& snapshot);
// By scans and gets of an opened snapshot.
Contents contents_by_calls(Endpoint& saved, const std::string& prefix = "");

}  // namespace holdfast::core
