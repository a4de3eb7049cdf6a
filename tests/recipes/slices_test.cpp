// Slices move only their elements, and are all of one version.
#include <gtest/gtest.h>

#include <numeric>
#include <random>

#include "client/recipes/arrays.h"
#include "tests/recipes/fake_job.h"

namespace holdfast::core {
namespace {

class Slices : public testing::Test {
 protected:
  using Elements = std::vector<uint32_t>;
  using Axes = std::vector<AxisSlice>;

  // Each element is its place in memory, plus `first`.
  struct Counted {
    std::vector<uint64_t> extents;
    uint32_t first = 0;
    bool is_column_major = false;
  };

  static AxisSlice range(int64_t start, int64_t stop, int64_t step = 1) {
    return {AxisSlice::Kind::kRange, start, stop, step};
  }

  // In C order. `axes` has a range within bounds for each axis.
  static Elements naive_slice(const Counted& array, const Axes& axes) {
    Elements taken{array.first};
    for (size_t axis = 0; axis < axes.size(); ++axis) {
      int64_t stride = 1;
      for (size_t other = 0; other < axes.size(); ++other) {
        if (array.is_column_major ? other < axis : other > axis)
          stride *= static_cast<int64_t>(array.extents[other]);
      }
      const AxisSlice& slice = axes[axis];
      for (const uint32_t base : std::exchange(taken, {})) {
        for (int64_t index = slice.start; slice.step > 0 ? index < slice.stop : index > slice.stop;
             index += slice.step) {
          taken.push_back(base + index * stride);
        }
      }
    }
    return taken;
  }

  Version put(const Counted& array, const std::string& key = "a") {
    const ArrayShape shape{"u4", array.is_column_major, array.extents};
    Elements elements(shape.bytes() / sizeof(uint32_t));
    std::iota(elements.begin(), elements.end(), array.first);
    return put_array(writer_, key, shape, reinterpret_cast<const char*>(elements.data()));
  }

  Elements get(Client& client, const Axes& axes, const std::string& key = "a") {
    Elements elements;
    const auto place = [&](const ArrayShape& shape) {
      elements.assign(shape.bytes() / sizeof(uint32_t), UINT32_MAX);
      return reinterpret_cast<char*>(elements.data());
    };
    job_.bytes_read = 0;
    version_ = get_array(client, key, {axes, false, place});
    return elements;
  }

  const Axes tile_{range(3, 35), range(40, 104)};
  FakeJob job_;
  FakeProcess writer_{job_, Member{{0}}};
  FakeProcess reader_{job_};
  Version version_ = 0;
};

TEST_F(Slices, AgreeWithANaiveTwinWhicheverAnswersAreCut) {
  std::mt19937 random(1);  // NOLINT(cert-msc32-c,cert-msc51-cpp): a test repeats itself.
  const auto below = [&](uint64_t limit) { return static_cast<int64_t>(random() % limit); };
  job_.cuts_answer = [&] { return below(4) != 0; };
  for (uint32_t round = 0; round < 300; ++round) {
    Counted array{{131, 129, 133}, round, below(2) == 0};
    if (round % 50 != 0) {
      array.extents.resize(1 + below(4));
      for (uint64_t& extent : array.extents) extent = 1 + below(9);
    }
    put(array);
    for (int read = 0; read < 20; ++read) {
      Axes axes;
      for (const uint64_t extent : array.extents) {
        const int64_t start = below(extent);
        const int64_t stop = below(extent + 1);
        axes.push_back(below(3) == 0
                           ? range(0, static_cast<int64_t>(extent))
                           : range(start, stop, (start < stop ? 1 : -1) * (1 + below(3))));
      }
      ASSERT_TRUE(get(reader_, axes) == naive_slice(array, axes)) << round << " " << read;
    }
  }
}

TEST_F(Slices, MoveLittleMoreThanTheirElements) {
  for (const Counted& array : {Counted{{2000, 1000}}, Counted{{3000, 2000}}}) {
    put(array);
    for (const Axes& axes : {tile_, Axes{range(0, 2000), range(7, 8)}}) {
      const Elements got = get(reader_, axes);
      EXPECT_EQ(got, naive_slice(array, axes));
      EXPECT_LT(job_.bytes_read, 2 * 8192 + 512U);  // One guess of the shape is wrong.
    }
    job_.bytes_read = 0;
    EXPECT_EQ(stat_of(reader_, "a").shape.value().extents, array.extents);
    EXPECT_LT(job_.bytes_read, 256U);
  }
}

TEST_F(Slices, OfLikeKeysTakeOneCallEachAfterTheFirst) {
  int calls = 0;
  reader_.before_call = [&](const Call&) { return ++calls, FakeProcess::Fault::kNone; };
  for (uint32_t member = 0; member < 12; ++member) {
    const Counted array{{200, 300}, member};
    const std::string key = "member/" + std::to_string(member);
    put(array, key);
    EXPECT_EQ(get(reader_, tile_, key), naive_slice(array, tile_));
  }
  EXPECT_EQ(calls, 13);
}

// The arrays differ in their elements, order, shape at the same size, length of head, and chunks.
TEST_F(Slices, AreOfOneVersionAtWhicheverStepTheArrayIsReplaced) {
  const std::vector<Counted> arrays{{{110, 120}, 1}, {{110, 120}, 2}, {{110, 120}, 3, true},
                                    {{120, 110}, 4}, {{200, 300}, 5}, {{40, 53000}, 6}};
  for (const Counted& before : arrays) {
    for (Counted after : arrays) {
      after.first += 100;
      for (const bool knows_shape : {false, true}) {
        for (int step = 0;; ++step) {
          const Version old = put(before);
          FakeProcess reader(job_);
          if (knows_shape) get(reader, tile_);
          Version fresh = 0;
          reader.at([left = step](const Call&) mutable { return left-- == 0; },
                    [&] { return fresh = put(after), FakeProcess::Fault::kNone; });
          const Elements got = get(reader, tile_);
          ASSERT_EQ(version_, fresh != 0 ? fresh : old);
          ASSERT_EQ(got, naive_slice(fresh != 0 ? after : before, tile_));
          if (fresh == 0) break;
        }
      }
    }
  }
}

TEST_F(Slices, FailAtAnyStepAndCanBeRepeatedAfterARestore) {
  for (const Counted& array : {Counted{{200, 300}}, Counted{{40, 53000}}}) {
    put(array);
    for (int step = 0;; ++step) {
      FakeProcess reader(job_);
      bool has_failed = false;
      reader.at([left = step](const Call&) mutable { return left-- == 0; },
                [&] { return has_failed = true, FakeProcess::Fault::kUnavailable; });
      const Status status = status_of([&] { get(reader, tile_); });
      ASSERT_EQ(status, has_failed ? Status::kUnavailable : Status::kOk);
      reader.before_call = nullptr;
      job_.restore();
      ASSERT_EQ(get(reader, tile_), naive_slice(array, tile_));
      if (!has_failed) break;
    }
  }
}

TEST_F(Slices, OfASmallArrayEndThoughItsShapeChangesBeforeEveryCall) {
  Counted array{{200, 300}};
  reader_.before_call = [&](const Call&) {
    ++array.extents[1];
    put(array);
    return FakeProcess::Fault::kNone;
  };
  const Elements got = get(reader_, tile_);
  EXPECT_EQ(got, naive_slice(array, tile_));
}

TEST_F(Slices, AreJudgedByWhatTheKeyHoldsAndNotByTheGuess) {
  put({{300}});
  get(reader_, {range(0, 5)});
  put({{200, 300}});
  EXPECT_EQ(get(reader_, tile_), naive_slice({{200, 300}}, tile_));
  get(reader_, tile_);
  job_.apply({Op::kPut, "a", Value::copy_of(std::string(300'000, 'x'))});
  EXPECT_THROW(get(reader_, tile_), std::invalid_argument);
  put({{300}});
  EXPECT_THROW(get(reader_, tile_), std::invalid_argument);
}

TEST_F(Slices, TheLongestHeadFitsTheTailThatIsAskedFor) {
  ArrayHead head{{"V1[longestname]", true, std::vector<uint64_t>(kMaxDimensions, 1)},
                 UINT64_MAX,
                 kMaxValueBytes};
  std::fill_n(head.shape.extents.begin(), 6, 128);
  const Value value = head.with({});
  EXPECT_TRUE(ArrayHead::of(value));
  EXPECT_LE(value.size(), ArrayHead::kMostHeadBytes);
}

}  // namespace
}  // namespace holdfast::core
