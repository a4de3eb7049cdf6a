#include "client/config/site.h"

#include <array>

#include "client/config/topology/host_lists.h"
#include "client/config/topology/slurm_address.h"
#include "client/config/topology/topology.h"
#include "node/runtime/address.h"

namespace holdfast::core {
namespace {

// Slurm's name for this node, by its place in a step of several nodes; empty outside one. MPICH's
// mpiexec starts its daemons as such a step, and leaves these two variables as srun set them.
std::string node_of_step(const Sources& sources) {
  const std::vector<std::string> nodes = expand_hosts(sources.variable("SLURM_STEP_NODELIST").text);
  const Setting place = sources.variable("SLURM_NODEID");
  return nodes.size() > 1 && place.given() ? nodes[place.as_number(0, nodes.size() - 1)] : "";
}

// srun gives each task its own node's name and address. mpiexec may copy the batch script's to
// every node.
bool may_be_copied(const Sources& sources, const Launcher* launcher) {
  if (launcher == nullptr || std::string_view(launcher->rank) == "SLURM_PROCID") return false;
  // srun may set PMI's variables too, and then they agree with Slurm's. So do mpiexec's with one
  // rank a node, but then a copied SLURMD_NODENAME is not this node's name in the step.
  const auto same = [&](const char* a, const char* b) {
    return sources.variable(a).text == sources.variable(b).text;
  };
  if (!same(launcher->rank, "SLURM_PROCID") || !same(launcher->size, "SLURM_STEP_NUM_TASKS")) {
    return true;
  }
  const std::string node = node_of_step(sources);
  return !node.empty() && node != sources.variable("SLURMD_NODENAME").text;
}

// A file may have the node under its own name or under Slurm's. If it has both, they may be
// different nodes, and in Slurm's files only Slurm's name is sure to be right.
std::string domain_in_file(const Topology& topology, const Sources& sources, bool copied,
                           const std::string& node, bool named_by_user) {
  if (topology.has(node) && (named_by_user || copied || !topology.is_slurms())) {
    return topology.domain_of(node);
  }
  const std::string name =
      copied ? node_of_step(sources) : sources.variable("SLURMD_NODENAME").text;
  return topology.domain_of(topology.has(name) ? name : node);
}

std::string domain_in_address(const Sources& sources, bool copied, const std::string& node) {
  const std::string address = sources.variable("SLURM_TOPOLOGY_ADDR").text;
  const std::string brief(short_name(node));
  if (copied && !address.ends_with("." + node) && !address.ends_with("." + brief)) return "";
  return domain_from_slurm(address, sources.variable("SLURM_TOPOLOGY_ADDR_PATTERN").text,
                           std::array{sources.variable("SLURMD_NODENAME").text, node, brief});
}

}  // namespace

Site read_site(const holdfast_options& options, const Sources& sources, const Launcher* launcher) {
  const Setting named = sources.text("node", options.node);
  const Setting node = named.given() ? named : Setting{"the host name", host_name()};
  Setting domain = sources.text("domain", options.domain);
  if (domain.given()) return {node.as_name(), domain.as_name()};

  const bool copied = may_be_copied(sources, launcher);
  if (const Setting file = sources.text("topology", options.topology); file.given()) {
    domain = {"this host's domain in " + file.source,
              domain_in_file(Topology(file.text), sources, copied, node.text, named.given())};
  } else {
    domain = {"SLURM_TOPOLOGY_ADDR", domain_in_address(sources, copied, node.text)};
  }
  return {node.as_name(), domain.as_name()};
}

}  // namespace holdfast::core
