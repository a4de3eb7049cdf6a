#include "recipes/held_claims.h"

#include <set>

#include "recipes/ledger_records.h"
#include "recipes/shared_record.h"

namespace holdfast::core {

void HeldClaims::add(uint64_t claim, const std::string& page_key) {
  const std::scoped_lock lock(mutex_);
  if (pages_.size() < kMostKept) pages_.emplace(claim, page_key);
}

void HeldClaims::remove(uint64_t claim) {
  const std::scoped_lock lock(mutex_);
  pages_.erase(claim);
}

bool HeldClaims::empty() {
  const std::scoped_lock lock(mutex_);
  return pages_.empty();
}

void HeldClaims::give_back(Client& client) {
  std::map<std::string, std::set<uint64_t>> by_page;
  {
    const std::scoped_lock lock(mutex_);
    for (const auto& [claim, key] : pages_) by_page[key].insert(claim);
  }
  for (const auto& each : by_page) {
    const std::set<uint64_t>& claims = each.second;
    SharedRecord<TaskPage> page(client, each.first);
    page.read();
    page.update([&](TaskPage& state) {
      bool has_changed = false;
      for (TaskSlot& slot : state.slots) {
        if (slot.stage != TaskSlot::Stage::kClaimed || !claims.contains(slot.claim)) continue;
        has_changed |= std::exchange(slot.lease_ms, 0) != 0;
      }
      return has_changed;
    });
    for (const uint64_t claim : claims) remove(claim);
  }
}

}  // namespace holdfast::core
