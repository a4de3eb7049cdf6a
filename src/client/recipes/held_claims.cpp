#include "client/recipes/held_claims.h"

#include <algorithm>
#include <set>

#include "client/recipes/ledger_records.h"
#include "client/recipes/shared_record.h"

namespace holdfast::core {
namespace {

void note_crash_of_owner(TaskPage& page, size_t place) {
  const Owner& owner = page.slots[place].owner;
  auto own = std::ranges::find_if(page.tries, [&](const TaskTry& each) {
    return each.place == place && each.owner.fields() == owner.fields();
  });
  if (own == page.tries.end())
    own = page.tries.insert(own, TaskTry{static_cast<uint8_t>(place), owner});
  own->has_crashed = true;
}

}  // namespace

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

void HeldClaims::give_back(Client& client, bool has_crashed) {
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
      for (size_t place = 0; place < state.slots.size(); ++place) {
        TaskSlot& slot = state.slots[place];
        if (slot.stage != TaskSlot::Stage::kClaimed || !claims.contains(slot.claim)) continue;
        if (has_crashed) note_crash_of_owner(state, place);
        has_changed |= std::exchange(slot.lease_ms, 0) != 0;
      }
      return has_changed;
    });
    for (const uint64_t claim : claims) remove(claim);
  }
}

}  // namespace holdfast::core
