#include "examples/tidewater/patient_store.h"

#include <gmock/gmock.h>

namespace tidewater {
namespace {

using holdfast::Status;
using testing::ElementsAre;

// Answers a put_if and what follows it with `script`. Returns the calls that were made.
std::vector<holdfast_op> play(const std::vector<holdfast_status>& script, Status expected) {
  std::vector<holdfast_op> made;
  const PatientStore store([&](const holdfast::Call& call) {
    const holdfast_call& raw = *holdfast::Call::raw(&call);
    EXPECT_EQ(raw.ticket, raw.op == HOLDFAST_SETTLE ? 7 : 0);
    made.push_back(raw.op);
    return holdfast::Result({.status = script.at(made.size() - 1), .message = "", .ticket = 7});
  });
  EXPECT_EQ(store.run(holdfast::Call::put_if("task", "mine", 0)).status(), expected);
  return made;
}

TEST(PatientStore, SettlesAnUnknownWriteInsteadOfRepeatingIt) {
  EXPECT_THAT(play({HOLDFAST_UNKNOWN, HOLDFAST_UNKNOWN, HOLDFAST_OK}, Status::kOk),
              ElementsAre(HOLDFAST_PUT_IF, HOLDFAST_SETTLE, HOLDFAST_SETTLE));
}

TEST(PatientStore, RepeatsAWriteThatWillNeverHappen) {
  EXPECT_THAT(play({HOLDFAST_UNAVAILABLE, HOLDFAST_UNKNOWN, HOLDFAST_CANCELLED, HOLDFAST_CONFLICT},
                   Status::kConflict),
              ElementsAre(HOLDFAST_PUT_IF, HOLDFAST_PUT_IF, HOLDFAST_SETTLE, HOLDFAST_PUT_IF));
}

TEST(PatientStore, ThrowsWhatPatienceCannotCure) {
  EXPECT_THROW(play({HOLDFAST_FULL}, Status::kFull), holdfast::Error);
}

}  // namespace
}  // namespace tidewater
