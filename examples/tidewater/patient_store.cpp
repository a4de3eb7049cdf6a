#include "patient_store.h"

#include <chrono>
#include <thread>

namespace tidewater {

using holdfast::Status;
using namespace std::chrono_literals;

holdfast::Result PatientStore::run(const holdfast::Call& call) const {
  const auto give_up = std::chrono::steady_clock::now() + 2min;
  holdfast::Result result = send_(call);
  while (std::chrono::steady_clock::now() < give_up) {
    if (result.status() == Status::kUnknown) {
      // Repeating it could apply it twice, or report a conflict with our own write.
      const std::uint64_t ticket = result.ticket();
      std::this_thread::sleep_for(20ms);
      result = send_(holdfast::Call::settle(ticket));
    } else if (result.status() == Status::kUnavailable || result.status() == Status::kCancelled) {
      std::this_thread::sleep_for(20ms);
      result = send_(call);
    } else {
      break;
    }
  }
  if (result.status() != Status::kNotFound && result.status() != Status::kConflict) result.check();
  return result;
}

}  // namespace tidewater
