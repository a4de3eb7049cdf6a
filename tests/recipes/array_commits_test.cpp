// A large array's commit that arrives late, or races with other writes of its key.
#include "client/recipes/chunked_put.h"
#include "tests/recipes/large_array.h"

namespace holdfast::core {
namespace {

using testing::IsEmpty;

TEST_F(LargeArray, ACommitThatWasGivenUpIsNeverRead) {
  FakeProcess third(job_);
  bool has_committed = false;
  writer_.before_call = [&, turn = 0](const Call& call) mutable {
    if (turn == 0 && is_commit(call)) {
      ++turn;
      collect({});
      put(other_, 'b');
      erase(other_);
    } else if (turn == 1 && !std::exchange(has_committed, true)) {
      EXPECT_EQ(head().version, 0);
      EXPECT_EQ(put(third, 'c'), Status::kOk);
      EXPECT_EQ(get(), 'c');
    }
    return Fault::kNone;
  };
  EXPECT_EQ(put(writer_, 'a'), Status::kOk);
  EXPECT_TRUE(has_committed);
  EXPECT_NE(get(), '-');
  erase(other_);
  EXPECT_THAT(job_.keys_with(""), IsEmpty());
}

TEST_F(LargeArray, ALateCommitOfAGivenUpUploadDoesNotVoidTheNextArray) {
  Call late;
  writer_.at([&](const Call& call) { return is_commit(late = call); },
             [] { return Fault::kUnknownAndNotDone; });
  put(writer_, 'a');
  collect({});
  put(other_, 'b');
  erase(other_);
  ASSERT_THAT(job_.keys_with("chunk/"), IsEmpty());
  other_.at(is_commit, [&] {
    EXPECT_EQ(job_.apply(late).status, Status::kConflict);
    return Fault::kNone;
  });
  EXPECT_EQ(put(other_, 'c'), Status::kOk);
  EXPECT_EQ(get(), 'c');
}

// A consumer that has seen the head writes the key before the writer has confirmed its commit.
TEST_F(LargeArray, ItDoesNotComeBackOverALaterWrite) {
  const auto take = [&] { other_.run({Op::kPut, "a", ArrayHead{{"u1", false, {1}}}.with("t")}); };
  const std::vector<std::function<void()>> later_writes{
      [&] {
        put_array(other_, "a", {"u1", false, {1}}, "s");
      },
      [&] { take(), put(other_, 'l'); },
      [&] { take(), erase(other_), collect({}); },
      [&] { take(), collect({}); },
      [&] { erase_prefix(); },
  };
  for (size_t way = 0; way < later_writes.size(); ++way) {
    job_.table.clear();
    Version seen = 0;
    Version later = 0;
    writer_.at([&](const Call&) { return job_.table.contains("a"); },
               [&] {
                 seen = other_.get("a").version;
                 later_writes[way]();
                 later = other_.get("a").version;
                 return Fault::kNone;
               });
    const std::string elements(kBytes, 'a');
    const Version version = put_array(writer_, "a", {"u1", false, {kBytes}}, elements.data());
    EXPECT_EQ(version, seen) << way;
    EXPECT_EQ(other_.get("a").version, later) << way;
    erase(other_);
    EXPECT_THAT(job_.keys_with(""), IsEmpty()) << way;
  }
}

// A head wakes those who wait for the key, so it must come with its chunks.
TEST_F(LargeArray, ALateCommitLandsOnlyWithItsChunks) {
  const std::vector<std::function<void()>> meanwhile{
      [&] { put(other_, 'b'), erase(other_), erase_prefix(); },
      [&] { collect({}); },
      [&] { job_.change_view({.dead = {Member{{1}}}}), collect({}), collect({}); },
  };
  for (size_t way = 0; way < meanwhile.size(); ++way) {
    writer_.before_call = [&, turn = 0](const Call& call) mutable {
      if (turn == 0 && is_commit(call)) {
        ++turn;
        meanwhile[way]();
        collect();
      } else if (turn == 1) {
        EXPECT_EQ(get(), head().version != 0 ? 'a' : '-') << way;
      }
      return Fault::kNone;
    };
    EXPECT_EQ(put(writer_, 'a'), Status::kOk);
    EXPECT_EQ(get(), 'a') << way;
    erase(other_);
    EXPECT_THAT(job_.keys_with(""), IsEmpty()) << way;
  }
}

TEST_F(LargeArray, ALateCommitLeavesTheKeyAbsentUntilTheSecondUploadIsWhole) {
  std::string seen;
  const Status status = put_with_late_commit([&](int) {
    seen += get();
    EXPECT_EQ(seen.back() == '-', head().version == 0);
    collect();
    return Fault::kNone;
  });
  EXPECT_EQ(status, Status::kOk);
  EXPECT_THAT(seen, testing::MatchesRegex("-+a+"));
  erase(other_);
  EXPECT_THAT(job_.keys_with(""), IsEmpty());
}

TEST_F(LargeArray, ASecondUploadDoesNotComeBackOverAWriteThatSawIt) {
  const std::vector<std::pair<char, std::function<void()>>> later_writes{
      {'l', [&] { put(other_, 'l'); }},
      {'-', [&] { erase(other_); }},
      {'-', [&] { erase_prefix(); }},
      {'a', [&] { collect({}); }},
  };
  for (const auto& later : later_writes) {
    for (int at = 0;; ++at) {
      job_.table.clear();
      std::optional<Version> seen;
      const Status status = put_with_late_commit([&](int calls) {
        if (calls == at) seen = head().version, later.second();
        return Fault::kNone;
      });
      EXPECT_EQ(status, Status::kOk) << at;
      if (!seen) break;
      EXPECT_EQ(get(), *seen != 0 ? later.first : 'a') << at;
      erase(other_);
      EXPECT_THAT(job_.keys_with(""), IsEmpty()) << at;
    }
  }
}

TEST_F(LargeArray, ALateCommitWhoseSecondUploadFailsLeavesNothing) {
  const Status status = put_with_late_commit([&](int) {
    job_.room = 0;
    return Fault::kNone;
  });
  EXPECT_EQ(status, Status::kFull);
  EXPECT_THAT(job_.keys_with(""), IsEmpty());
}

TEST_F(LargeArray, ALateCommitIsRepeatedThoughOthersTidyUp) {
  writer_.before_call = [&, turn = 0](const Call& call) mutable {
    if (turn == 0 && is_commit(call)) {
      ++turn;
      collect({});
    } else if (turn == 1) {
      ++turn;
      collect();
      collect({});
    }
    return Fault::kNone;
  };
  EXPECT_EQ(put(writer_, 'a'), Status::kOk);
  EXPECT_EQ(get(), 'a');
}

TEST_F(LargeArray, ALateCommitOfAWriterThatIsGoneIsRefused) {
  Call late;
  writer_.at([&](const Call& call) { return is_commit(late = call); },
             [] { return Fault::kUnknownAndNotDone; });
  put(writer_, 'a');
  collect({});
  erase_prefix();
  EXPECT_EQ(job_.apply(late).status, Status::kConflict);
  EXPECT_THAT(job_.keys_with(""), IsEmpty());
}

TEST_F(LargeArray, ItIsNotLostToAWriteThatWasConditionalOnTheOldVersion) {
  for (const Op op : {Op::kPutIf, Op::kEraseIf}) {
    const Version old = other_.run({Op::kPut, "a"}).version;
    writer_.at(is_commit, [&] {
      EXPECT_EQ(other_.run({op, "a", {}, old}).status, Status::kOk);
      return Fault::kNone;
    });
    EXPECT_EQ(put(writer_, 'a'), Status::kOk);
    EXPECT_EQ(get(), 'a');
  }
}

// If `is_unlisted`, its entry is gone all the same, as after a reset.
TEST_F(LargeArray, AWriterThatIsTakenForDeadAtItsFirstCommitBeginsAgain) {
  for (const bool is_unlisted : {false, true}) {
    bool has_committed = false;
    writer_.before_call = [&, turn = 0](const Call& call) mutable {
      if (turn == 0 && is_commit(call)) {
        ++turn;
        job_.change_view({.dead = {Member{{1}}}});
        collect(std::chrono::hours(1));
        erase_prefix();
        EXPECT_THAT(job_.keys_with("chunk/"), IsEmpty());
        job_.change_view({.resumed = {Member{{1}}}});
        if (is_unlisted) job_.table.clear();
      } else if (turn == 1 && !std::exchange(has_committed, true)) {
        EXPECT_EQ(head().version, 0);
      }
      return Fault::kNone;
    };
    EXPECT_EQ(put(writer_, 'a'), Status::kOk);
    EXPECT_EQ(get(), 'a');
    erase(other_);
    EXPECT_THAT(job_.keys_with(""), IsEmpty());
  }
}

// Each of the writer's calls fails in turn, and a rival then replaces the same version.
TEST_F(LargeArray, OfTwoConditionalPutsOneTakesEffectWhateverFails) {
  const auto put_if = [](Client& client, char element, Version version) {
    const std::string elements(kBytes, element);
    return status_of([&] {
      put_in_chunks(client, "a", {"u1", false, {kBytes}}, elements, version);
    });
  };
  for (const Fault fault :
       {Fault::kNone, Fault::kUnavailable, Fault::kUnknownButDone, Fault::kUnknownAndNotDone}) {
    for (int nth = 1, calls = 0; calls >= nth - 1; ++nth) {
      SCOPED_TRACE(fmt::format("fault {} at call {}", static_cast<int>(fault), nth));
      ASSERT_EQ(put(other_, 'o'), Status::kOk);
      const Version version = head().version;
      std::optional<Status> rivals;
      FakeProcess writer(job_);
      calls = 0;
      writer.before_call = [&](const Call&) {
        if (++calls == nth + 1) rivals = put_if(other_, 'r', version);
        return calls == nth ? fault : Fault::kNone;
      };
      const Status own = put_if(writer, 'w', version);
      if (!rivals) rivals = put_if(other_, 'r', version);
      const char kept = get();
      EXPECT_EQ(rivals, kept == 'r' ? Status::kOk : Status::kConflict);
      EXPECT_TRUE(own == Status::kUnknown || (own == Status::kOk) == (kept == 'w'));
      EXPECT_NE(kept, 'o');
      EXPECT_EQ(chunks_of_head(), kChunks);
      writer.die();
      collect({});
      EXPECT_EQ(job_.keys_with("chunk/").size(), kChunks);
    }
  }
}

}  // namespace
}  // namespace holdfast::core
