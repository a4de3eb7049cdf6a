#pragma once

#include <map>

#include "client/recipes/shared_record.h"
#include "protocol/membership/view/safety.h"

namespace holdfast::core {

// Whether the store would keep serving if a rank crashed. Later values take precedence.
enum class CrashMargin : uint8_t {
  kEnough,
  kNone,  // Some range, block or the council needs the rank, and waiting will not change that.
  kAfterRepair,  // Not until copies or seats have been replaced, or their holders are back.
  kAfterOthers,  // Not while the other ranks may crash too.
};

// The job's list of ranks that run a task that they have taken over, and so may be about to
// crash. All ledgers share it. A rank enters only if the store can lose everyone on the list at
// once. Not thread-safe.
class SecondTries {
 public:
  // Set in the ID of a claim that is on the list, so that no other claim needs to read the list.
  static constexpr uint64_t kListed = uint64_t{1} << 62;

  explicit SecondTries(Client& client) : client_(client), list_(list_of(client)) {}

  struct Risk {
    CrashMargin margin = CrashMargin::kAfterRepair;
    bool may_lose_data = true;   // The crashes might not only stop the store.
    bool may_stop_store = true;  // It might not serve again by itself after them.
    bool awaits_silent = false;  // Some ranks are down that may come back.
    bool has_company = false;    // Ranks run second tries of other tasks.
  };

  // Reads the list, and judges a crash of this rank together with those on it, and with the
  // `fellows` that still run the same task.
  Risk look(std::span<const Member> fellows);
  // Whether ranks have died in several domains, and repair is still making up for them where this
  // rank's crash would stop a range or endanger a block. Tasks may have killed them, so it should
  // begin none.
  bool awaits_repair();
  // These two go by what `look` has read. `enter` fails if the list has changed since.
  [[nodiscard]] bool has_own() const;
  bool enter(uint64_t claim, uint64_t lease_ms);

  static void renew(Client& client, uint64_t claim);
  static void leave(Client& client, uint64_t claim);

 private:
  struct Entry {
    Owner owner;
    uint64_t claim = 0;
    uint64_t lease_ms = 0;
    uint64_t renewals = 0;
    HOLDFAST_FIELDS(owner, claim, lease_ms, renewals)
  };
  struct List {
    std::vector<Entry> entries;
    HOLDFAST_FIELDS(entries)
  };

  static SharedRecord<List> list_of(Client& client);
  void read_running();
  void count_blocks();
  bool is_repair_stuck(Epoch epoch);

  Client& client_;
  SharedRecord<List> list_;
  std::vector<Entry> running_;                                // The entries that still count.
  std::map<std::pair<uint64_t, uint64_t>, Time> first_seen_;  // By claim and renewals.
  uint32_t conflicts_ = 0;                                    // Since this process last entered.
  // As the primaries of this rank's crew last reported them.
  BlockStats blocks_;
  size_t ranges_asked_ = 0;
  Time blocks_due_ = Time::min();
  std::pair<Epoch, uint64_t> repair_;  // How far it has come: the view, and the unsafe blocks.
  Time repair_moved_ = kNever;
  std::optional<Epoch> needs_no_repair_in_;
};

}  // namespace holdfast::core
