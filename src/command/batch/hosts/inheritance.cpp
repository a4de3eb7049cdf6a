#include "command/batch/hosts/inheritance.h"

#include <fmt/format.h>
#include <sys/resource.h>
#include <sys/stat.h>
#include <unistd.h>

#include <array>

#include "base/checksum.h"
#include "node/runtime/address.h"

namespace holdfast::tools {
namespace {

using VariableList = std::vector<std::pair<std::string, std::string>>;

// The host's value comes first, and the script's stands in. PBS gives some of its variables only to
// the script, such as an array's index. On the first host it names the list of hosts to no task.
bool may_describe_host(std::string_view name) {
  return (name.starts_with("PBS_") && !name.starts_with("PBS_O_")) || name == "HOLDFAST_NODE" ||
         name == "HOLDFAST_DOMAIN" || name == "HOLDFAST_ADDRESS" || is_bound_to_host(name);
}

bool has_entry(const Variables& variables, const std::string& name, const std::string& value) {
  const auto found = variables.find(name);
  return found != variables.end() && found->second == value;
}

Variables with_scripts(const HostOrders& orders, Variables of_host, Variables others) {
  Variables variables(orders.added.begin(), orders.added.end());
  variables.merge(of_host);
  variables.insert(orders.inherited.begin(), orders.inherited.end());
  variables.merge(others);
  return variables;
}

std::filesystem::path file_of_variables(const Noticeboard& board, const std::string& host) {
  return board.path() / "remote" / fmt::format(".variables-{:x}", core::hash_of(host));
}

}  // namespace

bool is_bound_to_host(std::string_view name) {
  constexpr auto kStarts =
      std::to_array<std::string_view>({"FLUX_", "SSH_", "PMI_", "PMIX_", "PALS_"});
  constexpr auto kNames = std::to_array<std::string_view>(
      {"HOSTNAME", "HOST", "XDG_RUNTIME_DIR", "CUDA_VISIBLE_DEVICES", "ROCR_VISIBLE_DEVICES",
       "PBS_NODENUM", "PBS_TASKNUM", "PBS_MOMPORT"});
  return std::ranges::count(kNames, name) > 0 ||
         std::ranges::any_of(kStarts, [&](auto start) { return name.starts_with(start); });
}

void note_umask_and_limits(HostOrders& orders) {
  orders.umask = umask(0);
  umask(orders.umask);
  for (int resource = 0; resource < RLIMIT_NLIMITS; ++resource) {
    rlimit limit{};
    checked(getrlimit(resource, &limit), "cannot read a resource limit");
    orders.limits.push_back(limit.rlim_cur);
  }
}

void take_umask_and_limits(const HostOrders& orders) {
  umask(orders.umask);
  for (int resource = 0; std::cmp_less(resource, orders.limits.size()); ++resource) {
    rlimit limit{};
    checked(getrlimit(resource, &limit), "cannot read a resource limit");
    const rlim_t wanted = std::min<rlim_t>(orders.limits[resource], limit.rlim_max);
    if (std::exchange(limit.rlim_cur, wanted) == wanted) continue;
    checked(setrlimit(resource, &limit), "cannot take over a resource limit of the script's");
  }
}

Variables present_variables() {
  Variables variables;
  for (char** entry = environ; *entry != nullptr; ++entry) {
    const std::string_view text = *entry;
    const size_t equals = text.find('=');
    if (equals == std::string_view::npos) continue;
    variables.emplace(text.substr(0, equals), text.substr(equals + 1));
  }
  return variables;
}

// NOLINTBEGIN(concurrency-mt-unsafe): no other thread runs.
void replace_variables(const Variables& variables) {
  clearenv();
  for (const auto& [name, value] : variables) setenv(name.c_str(), value.c_str(), 1);
}
// NOLINTEND(concurrency-mt-unsafe)

Variables variables_on_host(const HostOrders& orders, const Variables& of_host) {
  Variables kept = of_host;
  std::erase_if(kept, [](const auto& variable) { return !may_describe_host(variable.first); });
  return with_scripts(orders, std::move(kept), {});
}

Variables variables_under_mpi(const HostOrders& orders, const Variables& given,
                              const Variables& of_host, const Variables& of_launchers_host) {
  Variables kept;
  Variables of_mpi;
  for (const auto& [name, value] : given) {
    const bool is_copy = has_entry(of_launchers_host, name, value);
    if (!may_describe_host(name)) {
      const bool is_stray = name.starts_with("HOLDFAST_LAUNCH_") || has_entry(of_host, name, value);
      if (!is_copy && !is_stray) of_mpi[name] = value;
    } else if (!is_copy) {
      kept[name] = value;
    } else if (const auto own = of_host.find(name); own != of_host.end()) {
      kept[name] = own->second;
    }
  }
  return with_scripts(orders, std::move(kept), std::move(of_mpi));
}

void leave_host_variables(const Noticeboard& board) {
  const Variables own = present_variables();
  replace_file(file_of_variables(board, core::host_name()),
               core::encode(VariableList(own.begin(), own.end())));
}

Variables read_host_variables(const Noticeboard& board, const std::string& host) {
  const std::filesystem::path file = file_of_variables(board, host);
  if (!exists_afresh(file)) return {};  // A container may have given this process another name.
  const VariableList list = core::decode<VariableList>(read_file(file)).value_or(VariableList{});
  return {list.begin(), list.end()};
}

}  // namespace holdfast::tools
