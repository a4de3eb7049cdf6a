#include "node/guest/kept_results.h"

#include <fmt/format.h>

#include "node/runtime/local_socket.h"

namespace holdfast::core {
namespace {

// Among more ranges than this, the writes that a guest can have open are few in each.
constexpr size_t kMostReleases = 1024;

// No write has it.
WriteId last_of_grant(WriteId id) {
  id.number |= WriteIdGrant::kWrites - 1;
  return id;
}

}  // namespace

std::string local_name_of(GuestMark mark) {
  return fmt::format("holdfast-guest/{:x}", mark.number);
}

void KeptResults::note(const Call& write, const Layout& layout) {
  if (!write.author || write.author->id.number < write.author->released + kFewResults) return;
  Authorship last = *write.author;
  last.id = last_of_grant(last.id);
  const auto [entry, is_new] = releases_.try_emplace({last.id, layout.range_of(write.key)});
  if (is_new) entry->second = {last, write.key};
  if (releases_.size() > kMostReleases) releases_.erase(releases_.begin());
}

void KeptResults::note(const GuestHeard& heard) {
  const WriteId last = last_of_grant(heard.next);
  for (auto& [place, release] : releases_) {
    if (place.first != last) continue;
    release.author.released = heard.next.number;
    release.is_worthwhile = true;
  }
}

void KeptResults::note(GuestMark mark) {
  if (is_marked_locally(local_name_of(mark))) mark_ = mark;
}

std::vector<Call> KeptResults::take_releases() {
  // To take the name proves that it was free. To miss it may only mean a lack of descriptors.
  const bool has_ended = has_closed_ || (mark_ && mark_locally(local_name_of(*mark_)));
  std::vector<Call> calls;
  for (auto& [place, release] : std::exchange(releases_, {})) {
    if (has_ended) release.author.released = release.author.id.number;
    if (!has_ended && !release.is_worthwhile) continue;
    calls.push_back({.op = Op::kSettle, .key = release.key, .author = release.author});
  }
  return calls;
}

}  // namespace holdfast::core
