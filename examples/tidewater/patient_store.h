#pragma once

#include <holdfast/store.h>

#include <functional>
#include <utility>

namespace tidewater {

// Makes calls until they have a definite result: OK, not found or conflict. Throws holdfast::Error
// for anything that patience cannot cure.
class PatientStore {
 public:
  using Send = std::function<holdfast::Result(const holdfast::Call&)>;

  explicit PatientStore(holdfast::Store& store)
      : send_([&store](const holdfast::Call& call) { return store.run(call); }) {}
  // For a caller that wants to see every attempt.
  explicit PatientStore(Send send) : send_(std::move(send)) {}

  holdfast::Result run(const holdfast::Call& call) const;

 private:
  Send send_;
};

}  // namespace tidewater
