// Named fields, background puts and changes in the number of parts, with a fault at each plain
// call.
#include <gmock/gmock.h>

#include <numeric>

#include "tests/recipes/each_call.h"
#include "tests/recipes/model_process.h"

namespace holdfast::core {
namespace {

using testing::AnyOf;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;
using testing::ThrowsMessage;

// The fields "first" and "last" have one byte, and "middle" has `size`. All are `mark`.
Status put_marked(ModelProcess& model, int64_t step, char mark, size_t size) {
  FieldPacker packer;
  for (const auto& field : {std::pair("first", size_t{1}), {"middle", size}, {"last", 1}}) {
    packer.add({field.first, {"u1", false, {field.second}}},
               [&](char* room) { std::fill_n(room, field.second, mark); });
  }
  const ArrayShape shape = packer.seal();
  return status_of([&] { model.saved().put(step, 0, shape, packer.buffer().data()); });
}

template <class T = char>
std::vector<T> field_of(ModelProcess& model, int64_t step, std::string_view name,
                        const std::vector<AxisSlice>& slices = {},
                        std::optional<bool> as_column_major = {}) {
  std::vector<T> elements;
  const auto place = [&](const ArrayShape& shape) {
    elements.resize(shape.bytes() / sizeof(T));
    return reinterpret_cast<char*>(elements.data());
  };
  if (model.saved().get(step, 0, name, {slices, as_column_major, place}) == 0) elements.clear();
  return elements;
}

// The distinct bytes in all three fields.
std::string marks_in(FakeJob& job, int64_t step) {
  ModelProcess reader(job, 1, {}, 0);
  std::set<char> marks;
  for (const char* name : {"first", "middle", "last"}) {
    for (const char mark : field_of(reader, step, name, {{.step = 100'000}})) marks.insert(mark);
  }
  return {marks.begin(), marks.end()};
}

// The size of the middle field: in one value, or in chunks.
class PartFields : public testing::TestWithParam<size_t> {};
INSTANTIATE_TEST_SUITE_P(Sizes, PartFields, testing::Values(100, ArrayHead::kMostInlineBytes));

TEST_P(PartFields, AKilledPutLeavesAllOldFieldsOrAllNewOnesAlsoInARestore) {
  EachCall::run([&](EachCall& each) {
    FakeJob job;
    ModelProcess model(job, 1);
    model.resume(1);
    ASSERT_EQ(put_marked(model, 1, 'a', 10), Status::kOk);
    each.kill(model);
    const bool is_saved = put_marked(model, 1, 'b', GetParam()) == Status::kOk;
    job.restore();
    EXPECT_THAT(marks_in(job, 1), AnyOf("b", is_saved ? "b" : "a"));
  });
}

TEST_P(PartFields, AFailedPutIsRepeatedWithTheSameFieldsOrOthers) {
  for (const auto& trial : {std::pair(PartFault::kUnknownButDone, 'a'),
                            {PartFault::kUnknownButDone, 'b'},
                            {PartFault::kUnknownAndNotDone, 'b'}}) {
    EachCall::run([&](EachCall& each) {
      FakeJob job;
      ModelProcess model(job, 1);
      model.resume(1);
      each.disturb(model, [&] { return trial.first; });
      put_marked(model, 1, 'a', GetParam());
      model.process.before_call = nullptr;
      ASSERT_EQ(put_marked(model, 1, trial.second, GetParam()), Status::kOk);
      EXPECT_EQ(marks_in(job, 1), std::string{trial.second});
    });
  }
}

TEST_P(PartFields, APausedGetNeverUsesTheTableOfAnotherSave) {
  EachCall::run([&](EachCall& each) {
    FakeJob job;
    ModelProcess model(job, 1);
    ModelProcess reader(job, 1, {}, 0);
    ASSERT_EQ(put_marked(model, 1, 'a', GetParam()), Status::kOk);
    each.pause(reader, [&] { put_marked(model, 1, 'b', 7); });
    const std::vector<char> got = field_of(reader, 1, "middle");
    EXPECT_TRUE(got == std::vector(GetParam(), 'a') || got == std::vector(7, 'b'));
  });
}

TEST_P(PartFields, APausedGetOfAllFieldsHasThoseOfOneSave) {
  EachCall::run([&](EachCall& each) {
    FakeJob job;
    ModelProcess model(job, 1);
    ModelProcess reader(job, 1, {}, 0);
    ASSERT_EQ(put_marked(model, 1, 'a', GetParam()), Status::kOk);
    each.pause(reader, [&] { put_marked(model, 1, 'b', 7); });
    FieldPacker fields;
    ASSERT_NE(reader.saved().get_fields(1, 0, fields), 0);
    const auto got = fields.buffer().bytes().substr(0, fields.table().field_bytes());
    EXPECT_TRUE(got == std::string(GetParam() + 2, 'a') || got == std::string(9, 'b'));
  });
}

TEST(PartFieldTable, ManyFieldsAreReadInSlicesAndInEitherOrder) {
  FakeJob job;
  ModelProcess model(job, 1);
  FieldPacker packer;
  for (int32_t number = 0; number < 3000; ++number) {
    packer.add({fmt::format("field{}", number), {"i4", false, {2, 3}}}, [&](char* room) {
      std::array<int32_t, 6> cells{};
      std::iota(cells.begin(), cells.end(), 10 * number);
      std::memcpy(room, cells.data(), sizeof cells);
    });
    if (number == 5) packer.seal();  // As for a put that has failed.
  }
  const auto add = [&](std::string name) {
    packer.add({std::move(name), {"f8", false, {0}}}, [](char*) {});
  };
  add("empty");
  for (const std::string& name : {{}, {"empty"}, std::string(256, 'n'), std::string("a\0b", 3)}) {
    EXPECT_THROW(add(name), std::invalid_argument);
  }
  const ArrayShape shape = packer.seal();
  model.saved().put(1, 0, shape, packer.buffer().data());

  EXPECT_EQ(model.saved().fields(1, 0).fields.size(), 3001);
  EXPECT_THAT(field_of<int32_t>(model, 1, "field6", {}, true), ElementsAre(60, 63, 61, 64, 62, 65));
  EXPECT_THAT(field_of<int32_t>(model, 1, "field2999", {{}, {.start = 2, .stop = 0, .step = -1}}),
              ElementsAre(29992, 29991, 29995, 29994));
  EXPECT_THAT(field_of(model, 1, "empty"), IsEmpty());
  EXPECT_THAT([&] { field_of(model, 1, "h"); },
              ThrowsMessage<std::invalid_argument>(HasSubstr(R"(no field "h"; it has 3001)")));
  EXPECT_THAT([&] { model.get(1, 0); },
              ThrowsMessage<std::invalid_argument>(HasSubstr("get_field")));
}

TEST(QueuedPuts, RideOutAFailureOfAnyCall) {
  for (const PartFault fault : kPartFaults) {
    EachCall::run([&](EachCall& each) {
      FakeJob job;
      QueuingModel model(job, 2);
      model.resume(1);
      for (const int part : {0, 1}) model.start(1, part, {1});
      each.disturb(model, [&] { return fault; });
      model.queue.work();
      EXPECT_EQ(model.report(), Status::kOk);
      EXPECT_THAT(ModelProcess(job, 2).lives_in(1), ElementsAre(1, 1));
      EXPECT_EQ(job.keys_with("part/").size(), 2);
    });
  }
}

TEST(QueuedPuts, AreSavedOrReportedOnce) {
  EachCall::run([&](EachCall& each) {
    FakeJob job;
    QueuingModel model(job, 2);
    model.resume(1);
    for (const int part : {0, 1}) model.start(1, part, {1});
    each.kill(model);
    model.queue.work();
    const bool is_saved = model.report() == Status::kOk;
    EXPECT_EQ(ModelProcess(job, 2).latest(), is_saved ? 1 : 0);
    EXPECT_FALSE(model.queue.is_under_way() || model.queue.has_failure());
    EXPECT_LT(job.time, Time(std::chrono::seconds(40)));
  });
}

TEST(QueuedPuts, StayInTheLifeInWhichTheyWereStarted) {
  EachCall::run([&](EachCall& each) {
    FakeJob job;
    QueuingModel model(job, 3);
    ModelProcess other(job, 3);
    model.resume(1);
    for (const int part : {0, 1}) model.start(1, part, {1});
    const auto restart = [&] {
      model.resume(2);
      other.resume(2);
    };
    each.pause(model, restart);
    model.queue.work();
    model.process.before_call = nullptr;
    restart();
    EXPECT_EQ(other.put(1, 2, {2}), Status::kOk);
    model.queue.excuse_earlier_lives();  // As each put of a handle does.
    EXPECT_EQ(model.put(1, 0, {2}), Status::kOk);
    EXPECT_THAT(other.lives_in(1), IsEmpty());
    EXPECT_EQ(model.report(), Status::kOk);
    model.start(1, 1, {2});
    model.queue.work();
    EXPECT_THAT(other.lives_in(1), ElementsAre(2, 2, 2));
  });
}

TEST(QueuedPuts, HoldCopiesOfOneStepOnly) {
  FakeJob job;
  QueuingModel model(job, 3);
  model.resume(1);
  for (const int part : {0, 1}) model.start(1, part, {1});
  EXPECT_EQ(model.workers, 1);
  EXPECT_TRUE(model.queue.is_turn_of({1, 2}));
  EXPECT_FALSE(model.queue.is_turn_of({1, 1}));
  EXPECT_FALSE(model.queue.is_turn_of({2, 2}));
  job.room = 0;
  model.queue.work();
  EXPECT_TRUE(model.queue.is_turn_of({2, 2}));
  EXPECT_EQ(model.report(), Status::kFull);
}

// Resumes, and puts all parts of the next step.
Status save_next_step(ModelProcess& model, int64_t life) {
  int64_t step = 0;
  Status status = status_of([&] { step = model.resume(life) + 1; });
  for (uint32_t part = 0; status == Status::kOk && part < model.saved().series().parts(); ++part) {
    status = model.put(step, part, {life});
  }
  return status;
}

std::vector<int64_t> lives_in_latest(FakeJob& job) {
  ModelProcess reader(job, 1, {}, 0);
  const int64_t step = reader.latest();
  std::vector<int64_t> lives(reader.saved().parts_of(step).value());
  for (uint32_t part = 0; part < lives.size(); ++part) {
    lives[part] = reader.get(step, part).value().life;
  }
  return lives;
}

TEST(OtherParts, AStepHasAllThePartsOfOneLifeWhereverTheChangeIsCutShort) {
  for (const uint32_t parts : {1, 2, 5}) {
    EachCall::run([&](EachCall& each) {
      FakeJob job;
      ModelProcess old(job, 3);
      ASSERT_EQ(save_next_step(old, 1), Status::kOk);
      ASSERT_EQ(old.put(2, 2, {1}), Status::kOk);
      ModelProcess next(job, parts);
      each.kill(next);
      save_next_step(next, 2);
      job.restore();
      EXPECT_THAT(lives_in_latest(job),
                  AnyOf(ElementsAre(1, 1, 1), std::vector<int64_t>(parts, 2)));
      ModelProcess last(job, 4, {}, /*keep=*/1);
      ASSERT_EQ(save_next_step(last, 3), Status::kOk);
      EXPECT_THAT(lives_in_latest(job), ElementsAre(3, 3, 3, 3));
      EXPECT_EQ(job.keys_with("part/").size(), 4);
    });
  }
}

TEST(OtherParts, AnOldWriterThatWakesAndDiesLeavesNoPartBehind) {
  EachCall::run([&](EachCall& each) {
    FakeJob job;
    ModelProcess old(job, 4);
    ModelProcess next(job, 2, {}, /*keep=*/1);
    ASSERT_EQ(save_next_step(old, 1), Status::kOk);
    each.disturb(old, [&] {
      next.resume(2);
      return PartFault::kUnknownButDone;
    });
    old.put(2, 3, {1});
    ASSERT_EQ(save_next_step(next, 2), Status::kOk);
    EXPECT_THAT(lives_in_latest(job), ElementsAre(2, 2));
    EXPECT_EQ(job.keys_with("part/").size(), 2);
  });
}

TEST(OtherParts, AreNeverTakenForTheHandlesOwn) {
  FakeJob job;
  ModelProcess old(job, 3);
  ASSERT_EQ(save_next_step(old, 1), Status::kOk);
  const auto is_refused = ThrowsMessage<std::invalid_argument>(HasSubstr("3 parts, not"));
  ModelProcess next(job, 2);
  EXPECT_THAT([&] { next.resume(1); }, is_refused);
  job.restore();
  EXPECT_THAT([&] { ModelProcess(job, 1).put(2, 0, {}); }, is_refused);
  EXPECT_EQ(next.resume(2), 1);
  EXPECT_THAT([&] { next.get(1, 0); }, is_refused);
  EXPECT_EQ(next.saved().parts_of(2), std::nullopt);
  EXPECT_EQ(next.saved().parts_of(1), 3);
  EXPECT_EQ(next.get(1, 2), Provenance{1});
  EXPECT_THROW(next.get(1, 3), std::invalid_argument);
}

}  // namespace
}  // namespace holdfast::core
