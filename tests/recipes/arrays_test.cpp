// Putting, reading and erasing large arrays.
#include "tests/recipes/large_array.h"

namespace holdfast::core {
namespace {

using testing::IsEmpty;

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
