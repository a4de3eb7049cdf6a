#pragma once

#include "node/directory/directory.h"
#include "node/runtime/connection.h"

namespace holdfast::core {

// Looks for a live rank among a job's contacts, and connects to it as a guest. It dials one at
// first and more as time passes, and keeps trying those that do not refuse.
class JobSearch {
 public:
  // Where a node's many processes search at once, their dials would keep a slow rank from
  // answering any. A gentle search adds one at a time, after ever longer waits.
  enum class Pace : uint8_t { kBrisk, kGentle };

  // `found` is called once, and may destroy the search.
  JobSearch(Reactor& reactor, JobRecord job, const Address& source,
            std::function<void(ConnectionPtr)> found, Pace pace = Pace::kBrisk);

  [[nodiscard]] const JobRecord& job() const { return job_; }
  [[nodiscard]] bool all_refused() const;
  // No contact answers, and most are proved dead. Silence alone proves nothing: the job may be
  // paused or cut off.
  [[nodiscard]] bool job_is_dead() const;
  // Dials the next contact that has refused, as a firewall refuses too and may have been lifted.
  // It goes on counting as dead unless it answers.
  void retry_one();
  // Says which contacts have neither answered nor refused.
  [[nodiscard]] std::string describe_silence() const;

 private:
  struct Attempt {
    Contact contact;
    ConnectionPtr connection;
    bool refused = false;
  };

  void widen();
  void dial_next();
  void dial(Attempt& attempt);

  Reactor& reactor_;
  JobRecord job_;
  Identity guest_;
  std::function<void(ConnectionPtr)> found_;
  Pace pace_;
  Duration gentle_wait_{};
  std::vector<Attempt> attempts_;
  size_t next_ = 0;
  size_t width_ = 1;
  size_t retries_ = 0;
  bool answered_ = false;
  Time started_ = reactor_.now();
  Timer timer_{reactor_, [this] { widen(); }};
};

// By JobSearch::job_is_dead, which takes seconds if any contact is silent.
bool is_proved_dead(const JobRecord& job);

}  // namespace holdfast::core
