#include "protocol/replication/excerpt_cutter.h"

#include <algorithm>

#include "base/digest.h"
#include "wire/uncut_values.h"

namespace holdfast::core {
namespace {

// Copying more than this in one step would hold up heartbeats.
constexpr uint64_t kMostExcerptRoom = uint64_t{32} << 20;
constexpr uint64_t kBytesCheckedAtOnce = uint64_t{8} << 20;
constexpr Duration kCheckStepPause = std::chrono::microseconds(50);

void name_after(uint64_t whole, const Value& excerpt, Value& part) {
  if (part.large()) part.set_digest(digest_of_excerpt(whole, excerpt.bytes(), part.checksum()));
}

// A block that is not stored has just been gathered, and checked.
bool needs_check(const Value& whole) {
  return whole.bytes().size() == whole.size() && (!whole.is_block() || whole.was_stored());
}

// An excerpt gets a checksum of its own, so its reader could not tell.
bool is_damaged(const Value& whole, const Excerpt& excerpt) {
  return needs_check(whole) && !excerpt.is_intact_in(whole, 0, 0, whole.size(), whole.size());
}

}  // namespace

void ExcerptCutter::answer(ReturnPath path, const Asked& asked, Outcome whole) {
  cut(asked, path, whole);
  // Other ranks check a whole value as it arrives.
  if (path.origin != services_.context.self || is_excerpt(whole) || !needs_check(whole.value)) {
    services_.replier.answer(std::move(path), std::move(whole));
  } else if (whole.value.large()) {
    unchecked_.emplace_back(std::move(path), std::move(whole));
  } else {
    answer_if_intact(std::move(path), std::move(whole));
  }
}

void ExcerptCutter::answer_if_intact(ReturnPath path, Outcome whole) {
  if (!whole.value.intact()) whole = {Status::kUnavailable};
  services_.replier.answer(std::move(path), std::move(whole));
}

void ExcerptCutter::cut(const Asked& asked, const ReturnPath& path, Outcome& outcome) {
  const std::optional<Excerpt> excerpt = Excerpt::asked_by(asked.excerpt);
  const std::string_view bytes = outcome.value.bytes();
  const bool is_hollow = bytes.size() != outcome.value.size();
  if (!excerpt || is_hollow) return;
  std::optional<Value> part = find_copy(asked, outcome.version, path);
  if (!part) {
    const uint64_t size = excerpt->bytes_before(bytes.size(), bytes.size());
    if (!should_cut(size, bytes.size())) return;
    if (is_damaged(outcome.value, *excerpt)) {
      services_.context.count("excerpt_damaged");
      outcome = {Status::kUnavailable};
      return;
    }
    part = Value::or_refused(size, [&] { return excerpt->cut(bytes, 0, bytes.size()); });
    if (part->is_refused()) return;
    name_after(outcome.value.digest(), asked.excerpt, *part);
    note_copy(asked, outcome.version, *part, path);
  }
  outcome.number = std::ssize(bytes);
  outcome.value = std::move(*part);
}

bool ExcerptCutter::answer_from_keepers(ReturnPath& path, const Asked& asked, const Outcome& coded,
                                        Time expires) {
  const std::optional<Excerpt> excerpt = Excerpt::asked_by(asked.excerpt);
  const std::optional<Head> head = excerpt ? head_in(coded.value) : std::nullopt;
  if (!excerpt || !head || stripes_.lacks_fragments(*head) ||
      stripes_.last_copy_of(*head) != nullptr) {
    return false;
  }
  const uint64_t size = excerpt->bytes_before(head->size, head->size);
  Outcome outcome{.version = coded.version, .number = head->size};
  if (std::optional<Value> part = size == 0 ? Value{} : find_copy(asked, coded.version, path)) {
    outcome.value = std::move(*part);
    services_.replier.answer(std::move(path), std::move(outcome));
    return true;
  }
  if (!should_cut(size, head->size)) return false;
  path.coder = Coder::kPrimary;
  Coding& coding = services_.coding;
  if (coding.gathers.has(head->name) ||
      !coding.excerpts.can_gather(*head, stripes_.confirmed(*head), *excerpt))
    return false;
  Value room = Value::or_refused(size, [&] { return Value::uninitialized(size, 0); });
  if (room.is_refused()) return false;
  note_copy(asked, coded.version, room, path);
  services_.context.count("excerpt_by_keepers");
  // The origin and the hops must not take the transfer's time for a queue in the network.
  if (room.is_block()) services_.replier.pass_back({path, Verdict::kHeld});
  // The read is confirmed, so it is answered even if this rank stops being the primary meanwhile.
  auto done = [&replier = services_.replier, path, outcome, whole = head->digest,
               encoded = asked.excerpt,
               hold = stripes_.hold(*head)](std::optional<Value> part) mutable {
    if (!part) return replier.pass_back({std::move(path), Verdict::kRefused});
    name_after(whole, encoded, *part);
    outcome.value = std::move(*part);
    replier.answer(std::move(path), std::move(outcome));
  };
  coding.excerpts.begin(*head, {*excerpt, std::move(room), expires, std::move(done)});
  return true;
}

// A read that is repeated must not find the room taken by its own last try. It would be sent the
// whole value and the excerpt in turn, and on a slow link finish neither.
std::optional<Value> ExcerptCutter::find_copy(const Asked& asked, Version version,
                                              const ReturnPath& path) const {
  const auto found = std::ranges::find_if(on_their_way_, [&](const Copy& copy) {
    return copy.version == version && copy.asked.excerpt.bytes() == asked.excerpt.bytes() &&
           copy.asked.key == asked.key && copy.part.has_checksum();
  });
  if (found == on_their_way_.end() || path.origin == services_.context.self) return std::nullopt;
  services_.context.count("excerpt_shared");
  return found->part;
}

bool ExcerptCutter::should_cut(uint64_t bytes, uint64_t whole_bytes) {
  if (whole_bytes <= kMostUncutBytes || bytes > whole_bytes - whole_bytes / 4) return false;
  if (bytes < kLargeValueBytes) return true;
  forget_delivered();
  const bool has_room = charge_.bytes() + bytes <= std::min(charge_.limit(), kMostExcerptRoom);
  if (!has_room) services_.context.count("excerpt_without_room");
  return has_room;
}

// This rank's own caller may keep its answer for ever, so it gets none of these.
void ExcerptCutter::note_copy(const Asked& asked, Version version, const Value& part,
                              const ReturnPath& path) {
  if (!part.large() || path.origin == services_.context.self) return;
  on_their_way_.push_back({asked, version, part});
  charge_.set(charge_.bytes() + part.size());
}

void ExcerptCutter::forget_delivered() {
  std::erase_if(on_their_way_, [](const Copy& copy) { return !copy.part.is_shared(); });
  uint64_t bytes = 0;
  for (const Copy& copy : on_their_way_) bytes += copy.part.size();
  charge_.set(bytes);
}

Time ExcerptCutter::tick() {
  for (uint64_t bytes = 0; !unchecked_.empty() && bytes < kBytesCheckedAtOnce;
       unchecked_.pop_front()) {
    auto& [path, whole] = unchecked_.front();
    bytes += whole.value.size();
    answer_if_intact(std::move(path), std::move(whole));
  }
  forget_delivered();
  if (!unchecked_.empty()) return services_.context.now + kCheckStepPause;
  return on_their_way_.empty() ? kNever : services_.context.now + kHeartbeatPeriod;
}

}  // namespace holdfast::core
