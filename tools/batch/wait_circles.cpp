#include "tools/batch/wait_circles.h"

namespace holdfast::tools {
namespace {

using Members = std::set<uint32_t>;
using WaitsFor = std::map<uint32_t, Members>;

// A wait that ends sooner is not worth the search.
constexpr core::Duration kLongWait = std::chrono::seconds(1);

std::optional<uint32_t> only_writer(std::string_view key,
                                    const std::map<uint32_t, core::KeyFamilies>& written) {
  std::optional<uint32_t> writer;
  for (const auto& [member, families] : written) {
    if (families.has(key) && std::exchange(writer, member)) return std::nullopt;
  }
  return writer;
}

// It lacks each member that may yet go on by itself, or by a key from who knows where.
WaitsFor known_waits(const std::map<uint32_t, MemberNews>& news,
                     const std::map<uint32_t, core::KeyFamilies>& written) {
  std::map<std::string, std::optional<uint32_t>> writers;
  WaitsFor waits;
  for (const auto& [member, own] : news) {
    if (own.has_progressed || own.awaited.empty() || own.awaited.front().for_time < kLongWait)
      continue;
    for (const core::AwaitedKey& awaited : own.awaited) {
      const auto [writer, is_new] = writers.try_emplace(awaited.key);
      if (is_new) writer->second = only_writer(awaited.key, written);
      if (!writer->second || awaited.is_own) {
        waits.erase(member);
        break;
      }
      waits[member].insert(*writer->second);
    }
  }
  return waits;
}

bool is_in_closed_circle(uint32_t start, const WaitsFor& waits) {
  Members reached;
  for (std::vector<uint32_t> next{start}; !next.empty();) {
    const auto wait = waits.find(next.back());
    if (wait == waits.end()) return false;
    next.pop_back();
    for (const uint32_t writer : wait->second) {
      if (reached.insert(writer).second) next.push_back(writer);
    }
  }
  return reached.contains(start);
}

}  // namespace

std::set<uint32_t> members_waiting_in_circle(const std::map<uint32_t, MemberNews>& news,
                                             const std::map<uint32_t, core::KeyFamilies>& written) {
  const WaitsFor waits = known_waits(news, written);
  Members circle;
  for (const auto& [member, writers] : waits) {
    if (is_in_closed_circle(member, waits)) circle.insert(member);
  }
  return circle;
}

}  // namespace holdfast::tools
