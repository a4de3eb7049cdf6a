#include "ledger.h"

#include <sstream>

namespace tidewater {
namespace {

using holdfast::Call;

std::string name_of(Task task) {
  return std::to_string(task.step) + "/" + std::to_string(task.member);
}

}  // namespace

Entry Ledger::read(Task task) const {
  const holdfast::Result item = store_.run(Call::get("task/" + name_of(task)));
  if (!item) return {};
  Entry entry{.version = item.version()};
  std::string state;
  std::istringstream(std::string(item.value())) >> state >> entry.rank >> entry.claim;
  entry.done = state == "done";
  return entry;
}

std::optional<std::uint64_t> Ledger::claim(Task task, const Entry& seen, int rank) const {
  const holdfast::Result result = replace(task, "claimed", rank, seen.version);
  return result ? std::optional(result.version()) : std::nullopt;
}

bool Ledger::finish(Task task, std::uint64_t claim, int rank) const {
  return replace(task, "done", rank, claim).ok();
}

void Ledger::withdraw(Task task, std::uint64_t claim) const {
  (void)store_.run(Call::erase_if("task/" + name_of(task), claim));
}

std::string Ledger::block_key(Task task, std::uint64_t claim) {
  return "block/" + name_of(task) + "/" + std::to_string(claim);
}

// An entry reads "done 7 1099511627790": its state, its rank, and the version that it replaced.
holdfast::Result Ledger::replace(Task task, const char* state, int rank,
                                 std::uint64_t version) const {
  const std::string entry = state + (" " + std::to_string(rank)) + " " + std::to_string(version);
  return store_.run(Call::put_if("task/" + name_of(task), entry, version));
}

}  // namespace tidewater
