#include "protocol/replication/held_answers.h"

#include "tests/replication/one_rank.h"

namespace holdfast::core {
namespace {

using HeldAnswer = OneRank;

TEST_F(HeldAnswer, WaitsForAnUnsafeHeadAtAPrimaryThatIsNotYetAHolder) {
  context.view =
      View::launch(std::make_shared<Layout>(uniform_sites(9, 1, 1), 3), std::vector<Address>(9));
  Term term = kTerm;
  while (services.own_first(term.range) == kWholeLog) term.range = term.range.next();
  Pipeline pipeline(services, replica, term);
  Stripes stripes(services, replica, pipeline, term);
  CodedWrites writes(services, replica, pipeline, stripes, term);
  Rewrites rewrites(services, replica, stripes, writes, term, nullptr);
  HeldAnswers answers(services, replica, stripes, rewrites);

  const Head head{
      .name = {kOther, 1}, .size = 200'000, .data_rows = 1, .rows = {{kOther}, {kSelf}}};
  replica.table.store("key", 7, value_of(head));
  answers.answer({kOther}, {.version = 7}, /*is_settle=*/true);
  EXPECT_EQ(context.events["answer_held_for_rewrite"], 0);
  answers.answer({kOther}, {.version = 7}, /*is_settle=*/false);
  EXPECT_EQ(context.events["answer_held_for_rewrite"], 1);
}

}  // namespace
}  // namespace holdfast::core
