#include "client/config/storers.h"

namespace holdfast::core {
namespace {

// With one, its death would send all of a node's calls over the network.
constexpr uint32_t kFewestStorers = 2;

// Of the first node. A launcher's count of this node's ranks would not do, as the last node may
// have fewer.
uint32_t ranks_per_node(const Sources& sources, const Setting& storers) {
  Setting ranks = sources.text("ranks_per_node", nullptr);
  if (!ranks.given() && sources.variable("SLURM_STEP_NUM_TASKS").given() &&
      !sources.variable("OMPI_COMM_WORLD_SIZE").given()) {
    ranks = sources.variable("SLURM_STEP_TASKS_PER_NODE");  // Such as "128(x5),64".
    ranks.text = ranks.text.substr(0, ranks.text.find_first_of("(,"));
  }
  if (!ranks.given())
    storers.refuse(
        "set HOLDFAST_RANKS_PER_NODE too, start ranks with srun, or open the store with a "
        "communicator");
  return ranks.as_number(1, kMaxRanks);
}

}  // namespace

uint32_t read_storers(const Sources& sources, uint32_t size) {
  const Setting storers = sources.text("storers", nullptr);
  if (!storers.given() || storers.text == "all") return 0;
  const uint32_t per_node = storers.as_number(kFewestStorers, kMaxRanks);
  return per_node < size ? per_node : 0;
}

Numbering read_numbering(const Sources& sources, uint32_t size) {
  const uint32_t storers_per_node = read_storers(sources, size);
  if (storers_per_node == 0) return {};
  const Setting storers = sources.text("storers", nullptr);
  const uint32_t per_node = std::min(ranks_per_node(sources, storers), size);
  if (per_node <= storers_per_node) return {};
  return {size, per_node, storers_per_node};
}

}  // namespace holdfast::core
