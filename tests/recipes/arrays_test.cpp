#include "recipes/arrays.h"

#include <gmock/gmock.h>

#include "base/guard.h"
#include "recipes/upload_sweep.h"
#include "tests/recipes/fake_job.h"

namespace holdfast::core {
namespace {

using testing::IsEmpty;
using Fault = FakeProcess::Fault;

class LargeArray : public testing::Test {
 protected:
  static constexpr uint64_t kBytes = ArrayHead::kMostInlineBytes + 1;
  static constexpr size_t kChunks = 3;

  static Status put(Client& client, char element) {
    const std::string elements(kBytes, element);
    return status_of([&] { put_array(client, "a", {"u1", false, {kBytes}}, elements.data()); });
  }
  static Status erase(Client& client) {
    return status_of([&] { erase_arrays(client, std::vector<std::string>{"a"}); });
  }
  char get() {
    char last = '-';
    const AxisSlice slice{AxisSlice::Kind::kIndex, -1};
    get_array(other_, "a", {{&slice, 1}, {}, [&](const ArrayShape&) { return &last; }});
    return last;
  }
  static bool is_commit(const Call& call) { return call.op == Op::kPutGuarded; }
  static bool is_chunk(const Call& call) { return call.key.find("chunk/") != std::string::npos; }
  void run(UploadSweep& sweep) {
    std::vector<UploadKey> found;
    for (const auto& [key, stored] : job_.table) {
      found.push_back({key, stored.version, key == guard_of("a") ? head().version : 0});
    }
    sweep.run(found, *job_.crew);
  }
  void collect(Duration patience = UploadSweep::kPatience) {
    UploadSweep sweep(other_, patience);
    run(sweep);
  }
  Outcome head() { return job_.apply({Op::kGet, "a"}); }
  // How many chunks are stored of those that the head names, or all if it names none.
  size_t chunks_of_head() {
    const uint64_t named = ArrayHead::upload_in(head().value.bytes());
    return named == 0 ? kChunks : job_.keys_with(fmt::format("chunk/{:x}/", named)).size();
  }
  void erase_prefix() {
    ArrayRemains remains;
    for (const std::string& key : job_.keys_with("")) {
      if (key[0] == 'a' && !remains.take(key)) job_.apply({Op::kErase, key});
    }
    remains.free(other_);
  }
  void kill_guest_at_commit() {
    FakeProcess guest(job_);
    guest.before_call = [is_dead = false](const Call& call) mutable {
      if (is_dead) return Fault::kUnavailable;
      is_dead = is_commit(call);
      return is_dead ? Fault::kUnknownAndNotDone : Fault::kNone;
    };
    EXPECT_EQ(put(guest, 'a'), Status::kUnknown);
  }
  // The writer's commit arrives after its chunks were freed. `then` runs before each later call.
  Status put_with_late_commit(const std::function<Fault(int calls)>& then) {
    writer_.before_call = [&, calls = -1](const Call& call) mutable {
      if (calls >= 0) return then(calls++);
      if (!is_commit(call)) return Fault::kNone;
      calls = 0;
      collect({});
      erase_prefix();
      EXPECT_THAT(job_.keys_with("chunk/"), IsEmpty());
      return Fault::kNone;
    };
    const Status status = put(writer_, 'a');
    writer_.before_call = nullptr;
    return status;
  }

  FakeJob job_;
  FakeProcess writer_{job_, Member{{1}}};
  FakeProcess other_{job_, Member{{0}}};
};

// The writer is paused before one call while others act, and killed before a later one.
TEST_F(LargeArray, AHeadAlwaysHasItsChunksAndNoOthersStay) {
  const std::vector<std::function<void()>> meanwhile{
      [&] {},
      [&] { collect({}), erase_prefix(); },
      [&] {
        collect({}), put_array(other_, "a", {"u1", false, {1}}, "s"), erase(other_);
      },
      [&] { collect({}), put(other_, 'b'); },
  };
  constexpr int kCallsOfAPut = 13;
  for (int way = 0; way < 8 * kCallsOfAPut; ++way) {
    const int pause = way / 8;
    for (const int kill : {pause, pause + 1, pause + 2, pause + 4, 99}) {
      SCOPED_TRACE(fmt::format("way {}, killed at {}", way, kill));
      job_.table.clear();
      if (way % 8 >= 4) put(other_, 'o');
      UploadSweep sweep(other_);
      FakeProcess guest(job_);
      guest.before_call = [&, calls = 0](const Call&) mutable {
        run(sweep);
        if (calls == pause) meanwhile[way % 4]();
        EXPECT_EQ(chunks_of_head(), kChunks);
        return calls++ >= kill ? Fault::kUnavailable : Fault::kNone;
      };
      put(guest, 'a');
      run(sweep);
      job_.time += UploadSweep::kPatience;
      run(sweep);
      job_.time = {};
      EXPECT_EQ(chunks_of_head(), kChunks);
      EXPECT_EQ(job_.keys_with("chunk/").size(), head().version != 0 ? kChunks : 0);
    }
  }
}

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

// Earlier versions could save a head at each of these stages.
TEST_F(LargeArray, OfAnOldSnapshotItIsWholeUnlessItsHeadWasVoid) {
  for (const uint8_t stage : {1, 2, 3, 4}) {
    put(writer_, 'a');
    std::string list(job_.table.at(guard_of("a")).value.bytes());
    list.back() = static_cast<char>(stage);
    job_.apply({Op::kPut, guard_of("a"), Value::copy_of(list)});
    job_.restore();
    EXPECT_EQ(get(), stage < 3 ? 'a' : '-');
    collect();
    EXPECT_EQ(job_.table.size(), stage < 3 ? kChunks + 2 : 0);
  }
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

class RepeatedPut : public LargeArray {
 protected:
  // Only the first chunk of the call gets through.
  Status put_slowly(const std::string& elements, const std::string& key = "a") {
    writer_.before_call = [&, puts = 0](const Call& call) mutable {
      if (call.op != Op::kPut || !is_chunk(call)) return Fault::kNone;
      if (puts++ > 0) return Fault::kUnavailable;
      ++chunks_sent_;
      return Fault::kNone;
    };
    const Status status = status_of([&] {
      put_array(writer_, key, {"u1", false, {elements.size()}}, elements.data());
    });
    writer_.before_call = nullptr;
    return status;
  }
  void expect_stored_in_the_end(const std::string& elements) {
    for (int tries = 0; put_slowly(elements) != Status::kOk;) ASSERT_LT(++tries, 5);
    EXPECT_TRUE(get_as_one_value(other_, "a").value.bytes().starts_with(elements));
    EXPECT_EQ(job_.keys_with("chunk/").size(), elements.size() / ArrayHead::kChunkBytes + 1);
  }

  std::string elements_ = std::string(kBytes, 'a');
  size_t chunks_sent_ = 0;
};

TEST_F(RepeatedPut, ItSendsEachChunkOnceAndNothingShowsBefore) {
  ASSERT_EQ(put_slowly(elements_), Status::kUnavailable);
  EXPECT_EQ(get(), '-');
  expect_stored_in_the_end(elements_);
  EXPECT_EQ(chunks_sent_, kChunks);
}

TEST_F(RepeatedPut, ItUsesTheSameKeysThoughNoChunkWasStored) {
  std::set<std::string> keys;
  writer_.before_call = [&](const Call& call) {
    if (call.op != Op::kPut || !is_chunk(call)) return Fault::kNone;
    keys.insert(call.key);
    return Fault::kUnavailable;
  };
  for (int tries = 0; tries < 2; ++tries) EXPECT_EQ(put(writer_, 'a'), Status::kUnavailable);
  EXPECT_EQ(keys.size(), kChunks);
}

TEST_F(RepeatedPut, ItStoresTheElementsOfItsLastCall) {
  for (const size_t bytes : {kBytes, kBytes + 1, kBytes + ArrayHead::kChunkBytes}) {
    ASSERT_EQ(put_slowly(elements_), Status::kUnavailable);
    std::string changed(bytes, 'a');
    changed[1] = 'b';
    expect_stored_in_the_end(changed);
  }
}

TEST_F(RepeatedPut, ItSendsAgainWhatHasGoneMeanwhile) {
  const std::vector<std::function<void()>> meanwhile{
      [&] { collect({}); },
      [&] { erase_prefix(); },
      [&] { job_.reset([](const std::string& key) { return ChunkName::of(key).has_value(); }); },
      [&] { put(other_, 'o'); },
  };
  for (const auto& happen : meanwhile) {
    ASSERT_EQ(put_slowly(elements_), Status::kUnavailable);
    happen();
    expect_stored_in_the_end(elements_);
  }
}

TEST_F(RepeatedPut, WithoutItTheChunksAreFreed) {
  ASSERT_EQ(put_slowly(elements_), Status::kUnavailable);
  EXPECT_EQ(erase(writer_), Status::kOk);
  EXPECT_THAT(job_.keys_with(""), IsEmpty());
  ASSERT_EQ(put_slowly(elements_), Status::kUnavailable);
  collect({});
  EXPECT_THAT(job_.keys_with(""), IsEmpty());
}

TEST_F(RepeatedPut, ItsChunksGiveTheirRoomToTheWritersNextArray) {
  job_.room = kBytes + ArrayHead::kChunkBytes / 2;
  ASSERT_EQ(put_slowly(elements_, "given up"), Status::kUnavailable);
  EXPECT_EQ(put(writer_, 'a'), Status::kOk);
}

TEST_F(LargeArray, AReadAsksAgainOnlyForAChunkThatWasArriving) {
  put(writer_, 'a');
  size_t gets = 0;
  other_.before_call = [&](const Call& call) {
    return is_chunk(call) && ++gets == kChunks ? Fault::kLateAnswer : Fault::kNone;
  };
  EXPECT_GT(get_as_one_value(other_, "a").value.size(), kBytes);
  EXPECT_EQ(gets, kChunks + 1);
  other_.at(is_chunk, [] { return Fault::kUnavailable; });
  EXPECT_EQ(status_of([&] { get(); }), Status::kUnavailable);
}

TEST_F(LargeArray, AnEraseGivesItsVersion) {
  put(writer_, 'a');
  const Version before = head().version;
  EXPECT_GT(erase_array(writer_, "a"), before);
  EXPECT_EQ(erase_array(writer_, "a"), 0);
}

TEST_F(LargeArray, AnEraseStoresNoValue) {
  put(writer_, 'a');
  writer_.before_call = [](const Call& call) {
    return call.op == Op::kPut || call.op == Op::kPutIf ? Fault::kUnavailable : Fault::kNone;
  };
  EXPECT_EQ(erase(writer_), Status::kOk);
  EXPECT_THAT(job_.keys_with(""), IsEmpty());
}

// The scan finds all keys at one call of the put, or all but one. They are erased at a later call.
TEST_F(LargeArray, AnEraseOfItsPrefixLeavesAllOfItOrNone) {
  for (int way = 0; way < 16 * 3 * 3 * 2; ++way) {
    job_.table.clear();
    if (way % 2 == 1) put(other_, 'o');
    const int scan_at = way / 18;
    const std::string_view missed = std::array{"none", "uploads", "a"}[way / 2 % 3];
    ArrayRemains remains;
    Version head = 0;
    int calls = 0;
    const auto erase_found = [&] {
      if (head != 0) job_.apply({Op::kEraseIf, "a", {}, std::exchange(head, 0)});
      std::exchange(remains, {}).free(other_);
    };
    writer_.before_call = [&](const Call&) {
      for (const auto& [key, stored] : job_.table) {
        if (calls != scan_at || key[0] != 'a' || key.ends_with(missed)) continue;
        if (!remains.take(key)) head = stored.version;
      }
      if (calls++ == scan_at + way / 6 % 3 * 2) erase_found();
      return Fault::kNone;
    };
    ASSERT_EQ(put(writer_, 'n'), Status::kOk) << way;
    erase_found();
    EXPECT_EQ(job_.keys_with("chunk/").size(), get() == 'n' ? 3 : 0) << way;
  }
}

TEST_F(LargeArray, ItIsPutThoughItsPrefixIsErasedAtEveryCall) {
  int chunks_put = 0;
  writer_.before_call = [&](const Call& call) {
    chunks_put += call.op == Op::kPut && is_chunk(call) ? 1 : 0;
    erase_prefix();
    return chunks_put > 6 ? Fault::kUnavailable : Fault::kNone;
  };
  EXPECT_EQ(put(writer_, 'a'), Status::kOk);
  EXPECT_THAT(job_.keys_with(""), IsEmpty());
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

TEST_F(LargeArray, AMissingChunkIsAnError) {
  put(writer_, 'a');
  job_.reset([](const std::string& key) { return key.ends_with("/2"); });
  EXPECT_THAT([&] { get(); }, testing::ThrowsMessage<CallFailed>(testing::HasSubstr("missing")));
}

TEST_F(LargeArray, AsOneValueItGivesWayToAPlainPut) {
  for (int at = 1; at < 5; ++at) {
    put(writer_, 'a');
    int calls = 0;
    other_.at([&](const Call&) { return calls++ == at; },
              [&] {
                writer_.run({Op::kPut, "a", Value::copy_of("plain")});
                Uploads(writer_, "a").sweep();
                return Fault::kNone;
              });
    EXPECT_EQ(get_as_one_value(other_, "a").value.bytes(), "plain") << at;
  }
}

// Each of its reads is overtaken once.
TEST_F(LargeArray, AsOneValueItIsReadBesideABusyWriter) {
  put(writer_, 'a');
  int reads = 0;
  other_.before_call = [&](const Call& call) {
    if (call.key.ends_with("/0") && ++reads % 2 == 1) put(writer_, 'b');
    return reads > 6 ? Fault::kUnavailable : Fault::kNone;
  };
  const Outcome got = get_as_one_value(other_, "a");
  EXPECT_EQ(got.version, writer_.get("a").version);
  const Value whole = ArrayHead{{"u1", false, {kBytes}}}.with(std::string(kBytes, 'b'));
  EXPECT_TRUE(got.value.bytes() == whole.bytes());
}

TEST_F(LargeArray, AReaderThatIsAlwaysOvertakenEndsWithAnError) {
  put(writer_, 'a');
  other_.before_call = [&](const Call& call) {
    if (is_chunk(call)) put(writer_, 'b');
    return Fault::kNone;
  };
  EXPECT_EQ(status_of([&] { get(); }), Status::kUnavailable);
}

}  // namespace
}  // namespace holdfast::core
