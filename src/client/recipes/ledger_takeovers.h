#pragma once

#include <map>

#include "client/recipes/ledger_records.h"
#include "client/recipes/second_tries.h"

namespace holdfast::core {

// Decides what this process does about a task that another has claimed. Ranks hold the data, so a
// task that crashes its owners must not be handed to one after another. Not thread-safe.
class Takeovers {
 public:
  static constexpr uint64_t kDefaultMaxCrashes = 2;

  struct Verdict {
    enum class Action : uint8_t { kLeave, kTake, kTakeListed, kSetAside };

    Action action = Action::kLeave;
    std::vector<TaskTry> tries;  // What to store of the task, with this process's if it takes it.
    std::string reason;          // For setting it aside.
  };

  Takeovers(Client& client, Owner self) : client_(client), self_(self), second_tries_(client) {}

  void set_max_crashes(uint64_t count) { max_crashes_ = count; }
  Verdict judge(uint64_t task, const TaskPage& page, size_t place);
  Verdict judge_first_try();
  // For kTakeListed, which is to be entered before the next verdict.
  SecondTries& second_tries() { return second_tries_; }
  // This process, as the owner of a claim that it makes now.
  Owner claimant();

 private:
  // When a claim was first seen as it is now. Each observer times leases by its own clock.
  struct Sighting {
    uint64_t claim = 0;
    uint64_t renewals = 0;
    bool is_ownerless = false;
    Time since;
  };

  Duration unchanged_for(uint64_t task, const TaskSlot& slot, bool is_ownerless);
  [[nodiscard]] bool is_self(const Owner& owner) const;
  std::vector<TaskTry> review_tries(const Crew& crew, const TaskPage& page, size_t place);
  Verdict::Action weigh(const Crew& crew, std::span<const TaskTry> tries, bool is_put_back,
                        Duration waited);
  [[nodiscard]] std::vector<Member> fellows_in(const Crew& crew,
                                               std::span<const TaskTry> tries) const;
  Verdict::Action weigh_lapsed_lease(const Crew& crew, std::span<const TaskTry> tries,
                                     Duration waited);
  Verdict::Action weigh_one_silence(const Crew& crew);
  Verdict::Action weigh_risk(const Crew& crew, std::span<const TaskTry> tries, bool is_put_back,
                             Duration waited);
  void add_own_try(const Crew& crew, std::vector<TaskTry>& tries, size_t place);

  Client& client_;
  const Owner self_;
  uint64_t max_crashes_ = kDefaultMaxCrashes;
  SecondTries second_tries_;
  std::map<uint64_t, Sighting> sightings_;
};

}  // namespace holdfast::core
