#pragma once

#include <condition_variable>
#include <mutex>

#include "api/session_client.h"
#include "rank/rank.h"
#include "runtime/thread.h"

namespace holdfast::core {

// The thread that runs a rank's UploadSweep, until the rank stops.
class Caretaker {
 public:
  explicit Caretaker(Session& session);
  ~Caretaker();

 private:
  void work();
  bool rest(Duration span);  // False once stopped.

  SessionClient client_;
  LocalRank& rank_;
  std::mutex mutex_;
  std::condition_variable stopping_;
  bool is_stopped_ = false;
  Thread thread_;
};

}  // namespace holdfast::core
