#include "command/launcher/own_stores.h"

#include <gtest/gtest.h>

#include "command/batch/noticeboard.h"
#include "command/system/files.h"

namespace holdfast::tools {
namespace {

using core::StoreReport;
using Whose = OwnStores::Whose;

class OwnStoresTest : public testing::Test {
 protected:
  OwnStoresTest() { own_.folder().create(); }

  StoreReport opened(uint64_t launch) {
    return {.launch = launch,
            .stage = StoreReport::Stage::kOpen,
            .directory = directory_,
            .saving = {scratch_.path() / "series", launch}};
  }
  void tell(StoreReport report) {
    report.is_direct = true;
    ASSERT_TRUE(core::send_report(inbox_, report));
  }

  const ScratchDirectory scratch_;
  const std::filesystem::path directory_ = scratch_.path() / "job";
  const OwnStores own_{directory_, /*earlier_launch=*/1, "turn"};
  const std::string inbox_ = own_.inbox().listen();
};

TEST_F(OwnStoresTest, OnlyAStoreThatItsRanksHaveNamedIsItsOwn) {
  tell({.launch = 2, .directory = directory_});
  own_.folder().add(opened(3));
  EXPECT_EQ(own_.whose(1), Whose::kEarlier);
  EXPECT_EQ(own_.whose(3), Whose::kAnothers);
  remove_all(directory_);
  EXPECT_EQ(own_.whose(2), Whose::kOwn);
  EXPECT_EQ(own_.whose(4), Whose::kAnothers);
}

TEST_F(OwnStoresTest, WithNoWordFromARankItTrustsOnlyADirectoryThatHasLostNothing) {
  EXPECT_EQ(own_.whose(2), Whose::kOwn);
  EXPECT_EQ(own_.why_any_unsaved(1), "");
  remove_all(directory_);
  EXPECT_EQ(own_.whose(2), Whose::kAnothers);
  EXPECT_NE(own_.why_any_unsaved(1), "");
}

TEST_F(OwnStoresTest, ASavedStoreExcusesOnlyTheOneThatItHasResumed) {
  const auto tell_saved = [&](uint64_t launch, uint64_t replaces) {
    StoreReport report = opened(launch);
    report.saving.last.stage = core::LastSave::Stage::kSettled;
    report.replaces = replaces;
    tell(report);
  };
  tell(opened(2));
  tell_saved(3, 0);
  EXPECT_NE(own_.why_any_unsaved(1), "");
  tell_saved(4, 2);
  EXPECT_EQ(own_.why_any_unsaved(1), "");
}

TEST_F(OwnStoresTest, AnExitCodeCarriesWhatItsTaskHasHeard) {
  const Noticeboard board(directory_ / "board");
  ASSERT_TRUE(board.create({}));
  board.post_success({false, 0}, {});
  for (const uint32_t rank : {1, 2}) board.post_success({false, rank}, {opened(2)});
  board.post_success({false, 3}, {opened(3)});
  EXPECT_EQ(board.exit_codes().size(), 4);
  EXPECT_EQ(board.stores_of_ended_ranks().size(), 2);
  board.withdraw({{false, 3}});
  EXPECT_EQ(board.stores_of_ended_ranks().at(0).launch, 2);
}

}  // namespace
}  // namespace holdfast::tools
