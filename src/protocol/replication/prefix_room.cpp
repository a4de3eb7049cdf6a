#include "protocol/replication/prefix_room.h"

#include "protocol/kademlia/capacity.h"
#include "protocol/membership/context.h"

namespace holdfast::core {
namespace {

// No range exceeds its share by more than this part of a rank's room, so others still find theirs.
constexpr int64_t kRoomsPerExcess = 8;

int64_t room_of_rank(const Context& context) {
  const Layout& layout = context.layout().at_launch();
  uint64_t room = for_user_data(context.settings.memory_budget);
  if (const uint64_t capacity = context.view->capacity(); capacity > 0) {
    room = std::min(room, capacity / layout.size() * layout.copies());
  }
  return static_cast<int64_t>(room);
}

// A job has as many ranges as ranks, so a range's share is what the limit allows of one rank.
int64_t bytes_allowed_by(const PrefixLimit& limit, const Context& context) {
  return static_cast<int64_t>(limit.bytes) +
         static_cast<int64_t>(static_cast<double>(room_of_rank(context)) * limit.ppm / 1e6);
}

// With that value, the range would take `wanted`. One that is dear beside the share would hardly
// ever fit, however much the job has left. So a range that is half empty takes it.
bool fits(int64_t value_cost, int64_t wanted, const PrefixLimit& limit, const Context& context) {
  const int64_t share = bytes_allowed_by(limit, context);
  if (wanted <= share) return true;
  const auto ranges = static_cast<int64_t>(context.layout().at_launch().size());
  return wanted - value_cost < share / 2 && wanted / ranges <= share &&
         wanted <= share + room_of_rank(context) / kRoomsPerExcess;
}

}  // namespace

// The inherited tail commits at once, so it may count as if it replaced nothing.
PrefixRoom::PrefixRoom(const Context& context, Replica& replica)
    : context_(context),
      replica_(replica),
      tail_(context.settings.limits, context.layout().copies()) {
  replica.table.tally(context.settings.limits, context.layout().copies());
  for (Sequence sequence = replica.committed() + 1; sequence <= replica.last(); ++sequence) {
    const Entry& entry = replica.at(sequence);
    if (!stores(entry.effect)) continue;
    count(sequence, {tail_.prefixes_of(entry.key), tail_.cost_of(entry.key, entry.value)});
  }
}

void PrefixRoom::count(Sequence sequence, PrefixTally::Change change) {
  if (change.prefixes == 0) return;
  changes_.emplace_back(sequence, change);
  tail_.add(change);
}

// An erase gives room only once it has committed.
PrefixRoom::Growth PrefixRoom::growth_by(const Write& write) const {
  const auto& [entry, key, earlier, is_users] = write;
  PrefixTally::Change change{tail_.prefixes_of(key)};
  if (change.prefixes == 0 || !stores(entry.effect) || entry.effect == Effect::kStoreAll) return {};
  change.bytes = tail_.cost_of(key, entry.value);
  std::optional<size_t> old_size;
  if (earlier != nullptr && stores(earlier->effect)) {
    change.bytes -= tail_.cost_of(key, earlier->value);
    old_size = whole_size_of(earlier->value);
  } else if (const auto row = earlier == nullptr ? replica_.table.find(key) : std::nullopt) {
    change.bytes -= tail_.cost_of(row);
    old_size = row->whole_size();
  }
  return {change, change.bytes > 0 && (!old_size || whole_size_of(entry.value) > *old_size)};
}

// The longest prefix is named first.
std::optional<WriteResult> PrefixRoom::refusal_of(const Write& write) const {
  const auto [change, is_of_data] = growth_by(write);
  if (!write.is_users || !is_of_data) return std::nullopt;
  const std::vector<PrefixLimit>& limits = context_.settings.limits;
  const int64_t cost = tail_.cost_of(write.key, write.entry.value);
  for (size_t index = limits.size(); index-- > 0;) {
    const int64_t wanted = replica_.table.tallied(index) + tail_.bytes(index) + change.bytes;
    if (!change.concerns(index) || fits(cost, wanted, limits[index], context_)) continue;
    context_.count("write_over_limit");
    return WriteResult{.status = Status::kFull,
                       .number = kFirstLimit + static_cast<int64_t>(index)};
  }
  return std::nullopt;
}

void PrefixRoom::on_commit() {
  if (changes_.empty() || changes_.front().first != replica_.committed() + 1) return;
  tail_.add({changes_.front().second.prefixes, -changes_.front().second.bytes});
  changes_.pop_front();
}

void PrefixRoom::add_to(Stats& stats, const Context& context, const Table& table) {
  const std::vector<PrefixLimit>& limits = context.settings.limits;
  for (size_t index = 0; index < limits.size(); ++index) {
    const auto used = static_cast<uint64_t>(table.tallied(index));
    const auto share = static_cast<uint64_t>(bytes_allowed_by(limits[index], context));
    const double ppm = 1e6 * static_cast<double>(used + 1) / static_cast<double>(share + 1);
    stats.add_limit({limits[index].prefix, used, share, static_cast<uint32_t>(std::min(ppm, 1e9))});
  }
}

}  // namespace holdfast::core
