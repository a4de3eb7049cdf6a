// Chunks that no array needs are freed, and all others are kept.
#include "tests/recipes/large_array.h"
#include "tests/support/colliding_values.h"

namespace holdfast::core {
namespace {

using testing::IsEmpty;

TEST_F(LargeArray, ASweepMakesNoCallWhileNothingChanges) {
  put(writer_, 'a');
  UploadSweep sweep(other_);
  run(sweep);
  int calls = 0;
  other_.before_call = [&](const Call&) { return ++calls, Fault::kNone; };
  run(sweep);
  EXPECT_EQ(calls, 0);
  job_.apply({Op::kErase, "a"});
  run(sweep);
  EXPECT_THAT(job_.keys_with(""), IsEmpty());
}

TEST_F(LargeArray, ASweepRepeatsWhatFailed) {
  put(writer_, 'a');
  job_.apply({Op::kErase, "a"});
  UploadSweep sweep(other_);
  other_.before_call = [](const Call& call) {
    return is_chunk(call) ? Fault::kUnavailable : Fault::kNone;
  };
  run(sweep);
  other_.before_call = nullptr;
  run(sweep);
  EXPECT_THAT(job_.keys_with(""), IsEmpty());
}

TEST_F(LargeArray, TheChunksOfAHeadThatAResetTookAreFreed) {
  put(writer_, 'a');
  UploadSweep sweep(other_);
  run(sweep);
  job_.reset([](const std::string& key) { return !ChunkName::of(key); });
  run(sweep);
  EXPECT_THAT(job_.keys_with(""), IsEmpty());
}

TEST_F(LargeArray, AWriterStopsAnUploadThatWasClosed) {
  size_t chunks_put = 0;
  writer_.before_call = [&](const Call& call) {
    if (call.op == Op::kPut && ++chunks_put == 1) job_.time += UploadSweep::kPatience, collect({});
    return Fault::kNone;
  };
  EXPECT_EQ(put(writer_, 'a'), Status::kOk);
  EXPECT_EQ(chunks_put, 1 + kChunks);
  EXPECT_EQ(job_.keys_with("chunk/").size(), kChunks);
}

TEST_F(LargeArray, AnEraseOfItsPrefixFreesTheChunksOfAGuestThatDied) {
  FakeProcess guest(job_);
  guest.before_call = [&](const Call&) {
    return job_.keys_with("chunk/").size() < 2 ? Fault::kNone : Fault::kUnavailable;
  };
  EXPECT_EQ(put(guest, 'a'), Status::kUnavailable);
  erase_prefix();
  EXPECT_THAT(job_.keys_with("chunk/"), IsEmpty());
}

TEST_F(LargeArray, FreeingWhatPlainWritesReplacedCostsASuspendedWriterNothing) {
  job_.change_view({.silent = {writer_.member().value()}});
  size_t chunks_put = 0;
  writer_.before_call = [&](const Call& call) {
    chunks_put += call.op == Op::kPut && is_chunk(call) ? 1 : 0;
    collect();
    return chunks_put > 6 ? Fault::kUnavailable : Fault::kNone;
  };
  for (const char element : {'x', 'y'}) {
    EXPECT_EQ(put(writer_, element), Status::kOk);
    collect();
    EXPECT_EQ(get(), element);
  }
  job_.apply({Op::kPut, "a", Value::copy_of("plain")});
  collect();
  EXPECT_THAT(job_.keys_with(""), testing::ElementsAre("a"));
}

TEST_F(LargeArray, TheChunksOfAFirstCommitThatNeverLandedAreFreedInTheEnd) {
  const std::vector<std::function<void()>> endings{
      [&] { put(writer_, 'b'), erase(writer_); },
      [&] { erase_prefix(); },
      [&] {
        job_.apply({Op::kPut, "a"}), collect();
      },
      [&] { job_.restart({1}), collect(); },
  };
  for (size_t way = 0; way < 2 * endings.size(); ++way) {
    job_.table.clear();
    const bool is_cut_off = way % 2 == 1;
    FakeProcess writer(job_, Member{{1}, {way == 7 ? 1U : 0U}});
    writer.before_call = [&, has_failed = false](const Call& call) mutable {
      if (has_failed) return is_cut_off ? Fault::kUnavailable : Fault::kNone;
      has_failed = is_commit(call);
      return has_failed ? Fault::kUnknownAndNotDone : Fault::kNone;
    };
    EXPECT_EQ(put(writer, 'a'), Status::kUnknown);
    if (is_cut_off) collect({});
    endings[way / 2]();
    EXPECT_THAT(job_.keys_with("chunk/"), IsEmpty()) << way;
  }
}

// Nobody knows that a guest has died until its upload has stood still, which may be after the cure.
TEST_F(LargeArray, TheChunksOfAGuestThatDiedAtItsFirstCommitAreFreedInEitherOrder) {
  const std::vector<std::function<void()>> cures{
      [&] { put(other_, 'b'), erase(other_); },
      [&] {
        put_array(other_, "a", {"u1", false, {1}}, "s"), erase(other_);
      },
      [&] { erase_prefix(); },
  };
  for (size_t way = 0; way < 2 * cures.size(); ++way) {
    job_.table.clear();
    kill_guest_at_commit();
    if (way % 2 == 1) collect({});
    cures[way / 2]();
    if (way % 2 == 0) collect({});
    EXPECT_THAT(job_.keys_with("chunk/"), IsEmpty()) << way;
  }
}

TEST_F(LargeArray, APutGetsTheRoomOfAGuestThatDiedAtItsFirstCommit) {
  other_.before_call = [&](const Call& call) {
    const bool is_full =
        call.op == Op::kPut && is_chunk(call) && job_.keys_with("chunk/").size() > 3;
    job_.room = is_full ? 0 : SIZE_MAX;
    return Fault::kNone;
  };
  for (const bool is_early : {false, true}) {
    job_.table.clear();
    kill_guest_at_commit();
    if (is_early) {
      EXPECT_EQ(put(other_, 'b'), Status::kFull);
      EXPECT_EQ(job_.keys_with("chunk/").size(), 3);  // The guest may still be at work.
    }
    collect({});
    EXPECT_EQ(put(other_, 'b'), Status::kOk) << is_early;
    EXPECT_EQ(get(), 'b');
  }
}

TEST_F(LargeArray, APutThatIsRefusedAtAnyWriteLeavesNothing) {
  for (int nth = 1;; ++nth) {
    int writes = 0;
    writer_.at([&](const Call& call) { return is_write(call.op) && ++writes == nth; },
               [&] {
                 job_.room = 0;
                 return Fault::kNone;
               });
    if (put(writer_, 'a') == Status::kOk) break;
    EXPECT_THAT(job_.keys_with(""), IsEmpty()) << nth;
    job_.room = SIZE_MAX;
  }
  EXPECT_EQ(get(), 'a');
  EXPECT_EQ(erase(writer_), Status::kOk);
  EXPECT_THAT(job_.keys_with(""), IsEmpty());
}

TEST_F(LargeArray, AnEraseThatCannotFreeTheChunksFailsAndItsRepeatFreesThem) {
  put(writer_, 'a');
  writer_.at(is_chunk, [] { return Fault::kUnavailable; });
  EXPECT_EQ(erase(writer_), Status::kUnknown);
  EXPECT_EQ(erase(writer_), Status::kOk);
  EXPECT_THAT(job_.keys_with(""), IsEmpty());
}

TEST_F(LargeArray, TheChunksOfAWriterThatDiesAtItsFirstCommitAreFreed) {
  writer_.at(is_commit, [] { return Fault::kUnknownAndNotDone; });
  EXPECT_EQ(put(writer_, 'a'), Status::kUnknown);
  job_.change_view({.exited = {Member{{1}}}});
  collect(std::chrono::hours(1));
  EXPECT_THAT(job_.keys_with(""), IsEmpty());
}

TEST_F(LargeArray, ASuspendedWriterThatGetsOnKeepsItsChunks) {
  job_.change_view({.silent = {Member{{1}}}});
  UploadSweep sweep(other_);
  int chunks = 0;
  writer_.before_call = [&](const Call& call) {
    if (call.op == Op::kPut && ++chunks < 10) {
      job_.time += std::chrono::seconds(3);
      run(sweep);
    }
    return Fault::kNone;
  };
  EXPECT_EQ(put(writer_, 'a'), Status::kOk);
  EXPECT_EQ(chunks, 3);
}

TEST_F(LargeArray, ARestoreIntoASmallerJobFreesTheUploadsOfRanksThatItLacks) {
  FakeProcess beyond(job_, Member{{FakeJob::kRanks + 3}});
  std::map<std::string, Outcome> saved;
  beyond.at([](const Call& call) { return call.key.ends_with("/2"); },
            [&] {
              saved = job_.table;
              return Fault::kNone;
            });
  put(beyond, 'a');
  job_.table = saved;
  job_.restore();
  ASSERT_EQ(job_.keys_with("chunk/").size(), 2);
  collect();
  EXPECT_THAT(job_.keys_with(""), IsEmpty());
}

TEST_F(LargeArray, AChunkOfAFailedPutIsNotTakenForAnotherOfTheSameHash) {
  auto [first, second] = colliding_values(ArrayHead::kChunkBytes);
  first.resize(kBytes);
  second.resize(kBytes);
  const ArrayShape shape{"u1", false, {kBytes}};
  writer_.at(is_commit, [] { return Fault::kUnavailable; });
  EXPECT_THROW(put_array(writer_, "a", shape, first.data()), CallFailed);
  put_array(writer_, "a", shape, second.data());
  std::string read(kBytes, '-');
  get_array(other_, "a", {{}, {}, [&](const ArrayShape&) { return read.data(); }});
  EXPECT_TRUE(read == second);
}

}  // namespace
}  // namespace holdfast::core
