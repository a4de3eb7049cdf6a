#pragma once

#include <fmt/format.h>
#include <gtest/gtest.h>

#include <array>

#include "tests/recipes/model_process.h"

namespace holdfast::core {

using PartFault = FakeProcess::Fault;

constexpr std::array kPartFaults{PartFault::kUnavailable, PartFault::kUnknownButDone,
                                 PartFault::kUnknownAndNotDone};

// Runs `trial` again and again. Each time, its `disturb` makes something happen one plain call
// later.
class EachCall {
 public:
  static void run(const std::function<void(EachCall&)>& trial) {
    EachCall each;
    do {
      SCOPED_TRACE(fmt::format("at call {}", ++each.nth_));
      each.calls_ = 0;
      trial(each);
    } while (each.calls_ >= each.nth_ && !testing::Test::HasFailure());
    EXPECT_GT(each.nth_, 2);
  }
  void disturb(ModelProcess& model, std::function<PartFault()> happen) {
    model.process.at([this](const Call&) { return ++calls_ == nth_; }, std::move(happen));
  }
  void pause(ModelProcess& model, const std::function<void()>& meanwhile) {
    disturb(model, [meanwhile] {
      meanwhile();
      return PartFault::kNone;
    });
  }
  void kill(ModelProcess& model) {
    model.process.before_call = [this](const Call&) {
      return ++calls_ >= nth_ ? PartFault::kUnavailable : PartFault::kNone;
    };
  }

 private:
  int nth_ = 0;
  int calls_ = 0;
};

}  // namespace holdfast::core
