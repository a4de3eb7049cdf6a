#pragma once

#include <condition_variable>
#include <functional>
#include <mutex>

#include "client/recipes/client.h"
#include "node/rank/rank.h"
#include "node/runtime/thread.h"

namespace holdfast::core {

// The thread that runs a rank's UploadSweep, until the rank stops.
class Caretaker {
 public:
  // Sets the time from which the client no longer repeats its calls.
  using Hurry = std::function<void(std::chrono::steady_clock::time_point)>;

  Caretaker(LocalRank& rank, std::unique_ptr<Client> client, Hurry hurry_from);
  ~Caretaker();

 private:
  void work();
  bool rest(Duration span);  // False once stopped.

  LocalRank& rank_;
  std::unique_ptr<Client> client_;
  Hurry hurry_from_;
  std::mutex mutex_;
  std::condition_variable stopping_;
  bool is_stopped_ = false;
  Thread thread_;
};

}  // namespace holdfast::core
