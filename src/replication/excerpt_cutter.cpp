#include "replication/excerpt_cutter.h"

#include <algorithm>

namespace holdfast::core {
namespace {

constexpr uint64_t kRoomPerExcerptByte = 4;
constexpr uint64_t kLeastExcerptRoom = uint64_t{4} << 20;
// Copying more than this in one step would hold up heartbeats.
constexpr uint64_t kMostExcerptRoom = uint64_t{32} << 20;

}  // namespace

void ExcerptCutter::answer(ReturnPath path, const Value& asked, Outcome whole) {
  if (const std::optional<Excerpt> excerpt = Excerpt::asked_by(asked)) {
    cut(*excerpt, path.origin == services_.context.self, whole);
  }
  services_.replier.answer(std::move(path), std::move(whole));
}

void ExcerptCutter::cut(const Excerpt& excerpt, bool is_own, Outcome& outcome) {
  const std::string_view bytes = outcome.value.bytes();
  if (bytes.size() != outcome.value.size()) return;  // It is hollow.
  const uint64_t size = excerpt.bytes_before(bytes.size(), bytes.size());
  if (size > bytes.size() - bytes.size() / 4) return;
  if (size >= kLargeValueBytes && !has_room_for(size)) {
    return services_.context.count("excerpt_without_room");
  }
  Value part = Value::or_refused(size, [&] { return excerpt.cut(bytes, 0, bytes.size()); });
  if (part.is_refused()) return;
  // This rank's own caller may keep its answer for ever.
  if (part.large() && !is_own) on_their_way_.push_back(part);
  outcome.number = std::ssize(bytes);
  outcome.value = std::move(part);
}

bool ExcerptCutter::has_room_for(uint64_t bytes) {
  forget_delivered();
  for (const Value& other : on_their_way_) bytes += other.size();
  return bytes <= std::clamp(services_.room().now / kRoomPerExcerptByte, kLeastExcerptRoom,
                             kMostExcerptRoom);
}

void ExcerptCutter::forget_delivered() {
  std::erase_if(on_their_way_, [](const Value& part) { return !part.is_shared(); });
}

Time ExcerptCutter::tick() {
  forget_delivered();
  return on_their_way_.empty() ? kNever : services_.context.now + kHeartbeatPeriod;
}

}  // namespace holdfast::core
