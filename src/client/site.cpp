#include "client/site.h"

#include "client/topology.h"
#include "client/topology_text.h"
#include "net/address.h"

namespace holdfast::core {
namespace {

// srun may set PMI's variables too, but then they agree with its own.
bool started_by_srun(const Sources& sources, const Launcher& launcher) {
  const auto same = [&](const char* a, const char* b) {
    return sources.variable(a).text == sources.variable(b).text;
  };
  return std::string_view(launcher.rank) == "SLURM_PROCID" ||
         (same(launcher.rank, "SLURM_PROCID") && same(launcher.size, "SLURM_STEP_NUM_TASKS"));
}

// srun sets the address for each task, but mpiexec may copy the batch script's to every node.
std::string slurm_domain(const Sources& sources, const Launcher* launcher,
                         const std::string& node) {
  const std::string address = sources.variable("SLURM_TOPOLOGY_ADDR").text;
  const bool may_be_copied = launcher != nullptr && !started_by_srun(sources, *launcher);
  if (may_be_copied && !address.ends_with(fmt::format(".{}", short_name(node)))) return "";
  return domain_from_slurm(address, sources.variable("SLURM_TOPOLOGY_ADDR_PATTERN").text);
}

}  // namespace

Site read_site(const holdfast_options& options, const Sources& sources, const Launcher* launcher) {
  Setting node = sources.text("node", options.node);
  if (!node.given()) node = {"the host name", host_name()};
  Setting domain = sources.text("domain", options.domain);
  if (!domain.given()) {
    const Setting topology = sources.text("topology", options.topology);
    domain = topology.given()
                 ? Setting{"this host's domain in " + topology.source,
                           domain_from_topology(topology.text, node.text)}
                 : Setting{"SLURM_TOPOLOGY_ADDR", slurm_domain(sources, launcher, node.text)};
  }
  return {node.as_name(), domain.as_name()};
}

}  // namespace holdfast::core
