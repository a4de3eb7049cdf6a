#include "node/bootstrap/all_gather.h"

#include <fmt/format.h>

#include <algorithm>
#include <cstring>

#include "base/errors.h"
#include "wire/codec.h"

namespace holdfast::core {
namespace {

// Gives every rank the bytes of rank `owner`, in pieces so that a large job needs little memory.
std::string broadcast(const RankConfig& config, uint32_t owner, std::string bytes, size_t size) {
  const size_t piece_bytes = config.programs_size() <= 1 << 15 ? 128 : 16;
  bytes.resize((size + piece_bytes - 1) / piece_bytes * piece_bytes);
  std::vector<char> all(config.size * piece_bytes);
  for (size_t offset = 0; offset < size; offset += piece_bytes) {
    config.all_gather(&bytes[offset], all.data(), piece_bytes);
    std::memcpy(&bytes[offset], &all[owner * piece_bytes], piece_bytes);
  }
  bytes.resize(size);
  return bytes;
}

// Gives every rank the bytes that `step` makes on rank 0, or the first rank's error.
std::string share(const RankConfig& config, absl::FunctionRef<std::string()> step) {
  std::string payload;
  int32_t length = 0;  // Negative for an error.
  try {
    payload = step();
    length = static_cast<int32_t>(payload.size());
  } catch (const StartError& error) {
    if (config.rank >= config.size) throw;
    payload = fmt::format("rank {}: {}", config.programs_rank().value, error.what());
    length = -static_cast<int32_t>(payload.size());
  }
  std::vector<int32_t> lengths(config.size);
  config.all_gather(&length, lengths.data(), sizeof length);
  const auto failed = std::ranges::find_if(lengths, [](int32_t each) { return each < 0; });
  const auto owner = static_cast<uint32_t>(failed == lengths.end() ? 0 : failed - lengths.begin());
  payload = broadcast(config, owner, payload, std::abs(lengths[owner]));
  if (failed != lengths.end()) throw StartError(payload);
  return payload;
}

}  // namespace

Meeting share_meeting(const RankConfig& config, absl::FunctionRef<Meeting()> prepare) {
  auto meeting = decode<Meeting>(share(config, [&] { return encode(prepare()); }));
  if (!meeting) throw StartError("the all-gather did not deliver rank 0's bytes; check its order");
  return std::move(*meeting);
}

void share_failure(const RankConfig& config, absl::FunctionRef<void()> step) {
  share(config, [&] {
    step();
    return std::string();
  });
}

}  // namespace holdfast::core
