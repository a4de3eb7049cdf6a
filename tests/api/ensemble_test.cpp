// The C++ forms of arrays, checkpoints, the barrier and the ledger.
#include <gmock/gmock.h>

#include <numeric>

#include "tests/support/test_job.h"

namespace holdfast {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

class Ensemble : public testing::Test {
 protected:
  void on_all_ranks(const std::function<void(Store&)>& work) {
    std::vector<std::jthread> threads;
    for (Store& store : stores_) threads.emplace_back([&] { work(store); });
  }
  void TearDown() override {
    on_all_ranks([](Store& store) { EXPECT_TRUE(store.close()); });
  }

  core::TestJob job_{4};
  core::Stores stores_ =
      job_.open_stores([](Options& options) { options.retry_for = Seconds(60); });
};

TEST_F(Ensemble, AnArrayIsReadInEitherOrderAndOnlyAsItsType) {
  const std::vector<float> grid{0, 1, 2, 3, 4, 5};
  ASSERT_TRUE(stores_[0].put_array("grid", ArrayView(grid, {2, 3})));
  const Array<float> turned = stores_[1].get_array<float>("grid", {}, Order::kFortran).value();
  EXPECT_THAT(turned.shape(), ElementsAre(2, 3));
  EXPECT_THAT(turned.elements(), ElementsAre(0, 3, 1, 4, 2, 5));

  std::array<float, 2> column{};
  ASSERT_TRUE(stores_[2].get_array("grid", ArrayView(column), {Slice::all(), Slice::index(-1)}));
  EXPECT_THAT(column, ElementsAre(2, 5));
  EXPECT_THAT(stores_[2].get_array<int>("grid").message(), HasSubstr("f4 (2, 3)"));
  EXPECT_EQ(stores_[2].put_array("grid", ArrayView(grid, {7})).status(), Status::kInvalidArgument);
  ASSERT_TRUE(stores_[3].erase_array("grid"));
  EXPECT_EQ(stores_[0].get_array<float>("grid").status(), Status::kNotFound);
}

TEST_F(Ensemble, PartsAreReadThroughAConfinedHandle) {
  const std::vector<float> grid{0, 1, 2, 3, 4, 5};
  const uint64_t version = stores_[0].confined("a/")->put("text", "abcdef").version();
  ASSERT_TRUE(stores_[0].put_array("a/grid", ArrayView(grid, {2, 3})));
  Store reader = stores_[1].confined("a/", Access::kReadOnly).value();
  EXPECT_EQ(reader.erase("text").status(), Status::kInvalidArgument);
  EXPECT_EQ(reader.wait_version("text").version(), version);
  EXPECT_EQ(reader.get_range("text", -2).value(), "ef");
  std::string part(3, ' ');
  EXPECT_EQ(reader.get_range_into("text", 1, part).number(), 6);
  EXPECT_EQ(part, "bcd");
  EXPECT_THAT(reader.stat("grid").value(),
              testing::FieldsAre(24, testing::Gt(0), "f4", ElementsAre(2, 3), Order::kC));

  EXPECT_EQ(holdfast_stat(reader.raw(), "text", 4, nullptr).size, 6U);
  EXPECT_EQ(Result(holdfast_get_range(reader.raw(), "text", 4, 2, 1)).value(), "c");
  EXPECT_EQ(holdfast_get_range_into(reader.raw(), "text", 4, 4, part.data(), 3).size, 2U);
  EXPECT_EQ(part, "efd");
  EXPECT_EQ(holdfast_wait_version(reader.raw(), "text", 4, version, 0).status, HOLDFAST_TIMEOUT);
  EXPECT_EQ(holdfast_get_range_into(reader.raw(), "text", 4, 0, nullptr, 1).status,
            HOLDFAST_INVALID_ARGUMENT);
}

TEST_F(Ensemble, RanksSaveFieldsInTheBackgroundWhileTheyChangeThem) {
  on_all_ranks([&](Store& store) {
    Checkpoints saved = store.checkpoints("model", store.size()).value();
    EXPECT_EQ(saved.resume_all().status(), Status::kNotFound);
    std::vector<float> depth(40'000);
    Fields fields;
    for (int step = 1; step <= 3; ++step) {
      std::ranges::fill(depth, step);
      fields.add("h", ArrayView(depth)).add_bytes("note", std::to_string(step));
      EXPECT_TRUE(saved.start_put_fields(step, store.rank(), fields));
    }
    EXPECT_TRUE(saved.wait());
    EXPECT_TRUE(store.barrier("saved"));
    EXPECT_THAT(saved.field_names(3, 0).value(), ElementsAre("h", "note"));
    EXPECT_EQ(saved.get_bytes(3, 1, "note").value(), "3");
    EXPECT_THAT(saved.get_field<float>(3, 2, "h", {Slice::range(7, 9)})->elements(),
                ElementsAre(3, 3));
    EXPECT_TRUE(saved.get_field(2, 3, "h", ArrayView(depth)));
    EXPECT_EQ(depth.back(), 2);
    fields.add("h", ArrayView(depth, {7})).add_bytes("note", "");
    EXPECT_EQ(saved.put_fields(4, store.rank(), fields).status(), Status::kInvalidArgument);
    EXPECT_TRUE(saved.start_put(4, store.rank(), ArrayView(depth)));  // Close would report it.
  });
}

TEST_F(Ensemble, RanksGoBackPastABadStep) {
  on_all_ranks([&](Store& store) {
    Checkpoints saved = store.checkpoints("model", store.size(), 100).value();
    EXPECT_EQ(saved.resume_all().status(), Status::kNotFound);
    const std::array part{store.rank()};
    for (int step = 1; step <= 70; ++step) saved.put(step, store.rank(), ArrayView(part)).check();
    EXPECT_TRUE(store.barrier("saved"));
    EXPECT_EQ(saved.steps()->size(), 70);
    EXPECT_TRUE(store.barrier("listed"));
    EXPECT_EQ(saved.resume_all(kForever, AtMost{3}).number(), 3);
    EXPECT_EQ(saved.put(2, store.rank(), ArrayView(part)).status(), Status::kInvalidArgument);
    EXPECT_TRUE(store.barrier("refused"));
    EXPECT_EQ(saved.resume(1, AtMost{2}).number(), 2);
    EXPECT_THAT(saved.steps().value(), ElementsAre(1, 2));
  });
  EXPECT_EQ(stores_[0].checkpoints("model", 4)->resume_alone(AtMost{1}).number(), 1);
}

TEST_F(Ensemble, RanksWorkOffALedgerSaveTheirPartsAndMeet) {
  std::atomic<int> finished = 0;
  on_all_ranks([&](Store& store) {
    Checkpoints saved = store.checkpoints("model", store.size()).value();
    EXPECT_EQ(saved.resume_all().status(), Status::kNotFound);
    EXPECT_THAT(saved.ranks().value(), ElementsAre(0, 1, 2, 3));
    Ledger ledger = store.ledger("tasks", 500).value();
    for (Claim& task : ledger) finished += task.finish(std::to_string(task.index())).value();
    const std::array part{store.rank()};
    EXPECT_TRUE(saved.put(3, store.rank(), ArrayView(part)));
    EXPECT_THAT(store.barrier("saved").value(), ElementsAre(0, 1, 2, 3));
    EXPECT_EQ(saved.latest().number(), 3);
    EXPECT_EQ(saved.resume(2).number(), 3);
    EXPECT_THAT(saved.get<int>(3, 2)->elements(), ElementsAre(2));
    EXPECT_EQ(ledger.result(499).value(), "499");
  });
  EXPECT_EQ(finished, 500);
}

TEST_F(Ensemble, RanksWorkOffALedgerThatGrows) {
  Ledger first = stores_[0].growing_ledger("tree").value();
  EXPECT_EQ(first.add("r").number(), 0);
  ASSERT_TRUE(first.seal());
  EXPECT_THAT(first.add("late").message(), HasSubstr("is sealed"));
  on_all_ranks([&](Store& store) {
    Ledger ledger = store.growing_ledger("tree").value();
    for (Claim& task : ledger) {
      const std::string word(task.payload().value());
      if (word.size() == 1) {
        EXPECT_TRUE(task.finish("", {"ra", "rb"}));
      } else {
        EXPECT_TRUE(task.finish(word, std::vector(word.size() < 6 ? 2 : 0, word + "x")));
      }
    }
    EXPECT_EQ(ledger.progress().number(), 63);
  });
  EXPECT_EQ(first.payload(2).value(), "rb");
  EXPECT_EQ(first.payload(1000).status(), Status::kNotFound);
}

TEST_F(Ensemble, ThreadsWithHandlesOfTheirOwnFinishCopiesOfAClaimOnce) {
  constexpr int kTasks = 200;
  std::vector<detail::Handle<holdfast_ledger>> handles;
  while (handles.size() < 3) {
    holdfast_ledger* raw = nullptr;
    ASSERT_EQ(holdfast_ledger_open(stores_[0].raw(), "l", 1, kTasks, 600, &raw).status,
              HOLDFAST_OK);
    handles.emplace_back(raw, holdfast_ledger_free);
  }
  Ledger reader = stores_[1].ledger("l", kTasks).value();
  for (int task = 0; task < kTasks; ++task) {
    holdfast_claim claim{};
    ASSERT_EQ(holdfast_ledger_claim(handles[0].get(), &claim).status, HOLDFAST_OK);
    std::vector<std::future<std::string>> calls;
    for (const auto& handle : handles) {
      const std::string result(100, static_cast<char>('a' + calls.size()));
      calls.push_back(std::async(std::launch::async, [&handle, claim, result]() mutable {
        const holdfast_result finished =
            holdfast_ledger_finish(handle.get(), &claim, result.data(), result.size());
        EXPECT_EQ(finished.status, HOLDFAST_OK);
        return finished.number == 1 ? result : "";
      }));
    }
    std::string winners;
    for (auto& call : calls) winners += call.get();
    ASSERT_EQ(reader.result(claim.index).value(), winners);
  }
}

}  // namespace
}  // namespace holdfast
