#include "node/bootstrap/thin_gather.h"

#include <fmt/format.h>

#include <cstring>
#include <set>

#include "base/checksum.h"
#include "node/bootstrap/all_gather.h"

namespace holdfast::core {

Numbering gather_numbering(const RankConfig& config, uint32_t storers_per_node) {
  const uint64_t own = hash_of(config.site.node);
  std::vector<uint64_t> nodes(config.size);
  config.all_gather(&own, nodes.data(), sizeof own);
  std::map<uint64_t, uint32_t> widths;
  uint32_t widest = 0;
  for (const uint64_t node : nodes) widest = std::max(widest, ++widths[node]);
  if (widest <= storers_per_node) return {};

  std::set<uint64_t> seen;
  for (uint32_t rank = 0; rank < config.size; ++rank) {
    if (rank % widest == 0 ? seen.insert(nodes[rank]).second : nodes[rank] == nodes[rank - 1])
      continue;
    throw StartError(fmt::format(
        "HOLDFAST_STORERS needs {} consecutive ranks on each node but the last, and rank {} breaks "
        "that order; place ranks in blocks, as with `srun -m block` or `mpiexec --map-by core`",
        widest, rank));
  }
  return {config.size, widest, storers_per_node};
}

ThinGather::ThinGather(const RankConfig& config)
    : numbering_(config.numbering),
      program_{.all_gather = config.all_gather,
               .rank = config.programs_rank().value,
               .size = config.programs_size()} {}

size_t ThinGather::agree_on_size(size_t own) const {
  const auto mine = static_cast<uint16_t>(own);
  std::vector<uint16_t> all(program_.size);
  program_.all_gather(&mine, all.data(), sizeof mine);
  for (Rank rank; rank.value < numbering_.storers(); rank = rank.next()) {
    if (all[numbering_.in_program(rank)] != all.front()) return 0;  // One has given up.
  }
  return all.front();
}

AllGather ThinGather::among_storers() const {
  return [this](const void* mine, void* all, size_t bytes) {
    if (agree_on_size(bytes) == 0) {
      has_ended_ = true;
      throw StartError("another rank could not start; see its error");
    }
    std::vector<char> whole(program_.size * bytes);
    program_.all_gather(mine, whole.data(), bytes);
    for (Rank rank; rank.value < numbering_.storers(); rank = rank.next()) {
      std::memcpy(static_cast<char*>(all) + rank.value * bytes,
                  &whole[numbering_.in_program(rank) * bytes], bytes);
    }
  };
}

std::vector<Address> ThinGather::gather_addresses(const Address& own) const {
  std::vector<Address> all(program_.size);
  program_.all_gather(&own, all.data(), sizeof own);
  return all;
}

void ThinGather::announce(const Secret& secret, const Address& own) const {
  std::ignore = agree_on_size(0);
  share_meeting(program_, [&] { return Meeting{secret, host_name()}; });
  std::ignore = gather_addresses(own);
}

void ThinGather::announce_failure(const std::string& why) const {
  try {
    if (!has_ended_) std::ignore = agree_on_size(0);
    share_failure(program_, [&] { throw StartError(why); });
  } catch (const StartError&) {  // NOLINT(bugprone-empty-catch): the caller has its own.
  }
}

JobRecord ThinGather::follow() const {
  while (const size_t bytes = agree_on_size(0)) {
    const std::vector<char> nothing(bytes);
    std::vector<char> whole(program_.size * bytes);
    program_.all_gather(nothing.data(), whole.data(), bytes);
  }
  const Meeting meeting = share_meeting(program_, [] { return Meeting{}; });
  const std::vector<Address> addresses = gather_addresses({});

  // Those of its own node are marked as up, and so are tried first.
  JobRecord job{meeting.secret, meeting.host};
  const uint32_t node = program_.rank / numbering_.per_node;
  const uint32_t stride = numbering_.storers() / kMaxContacts + 1;
  for (Rank rank; rank.value < numbering_.storers(); rank = rank.next()) {
    const bool is_mate = numbering_.node_of(rank) == node;
    if (!is_mate && (rank.value + node) % stride != 0) continue;
    job.contacts.push_back({rank, addresses[numbering_.in_program(rank)], is_mate});
  }
  return job;
}

}  // namespace holdfast::core
