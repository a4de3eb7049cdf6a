#pragma once

#include "api/session.h"

namespace holdfast::core {

// Has the process hand the rank's copies over when it exits, if it has not closed or left by then.
void hand_over_at_exit(const std::shared_ptr<Session>& session);

// Marks this thread as inside the library. A signal handler that calls exit there may have
// interrupted it while it held the rank's lock, so nothing can be handed over.
class InsideLibrary {
 public:
  InsideLibrary();
  InsideLibrary(const InsideLibrary&) = delete;
  InsideLibrary& operator=(const InsideLibrary&) = delete;
  ~InsideLibrary();

 private:
  const InsideLibrary* outer_;
};

}  // namespace holdfast::core
