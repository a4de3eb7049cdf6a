#include "node/bootstrap/node_names.h"

#include <absl/container/flat_hash_map.h>
#include <absl/strings/ascii.h>
#include <fmt/format.h>

#include <algorithm>
#include <fstream>
#include <stdexcept>

#include "base/checksum.h"
#include "node/runtime/address.h"

namespace holdfast::core {
namespace {

constexpr int kKernelIdDigits = 8;

// By rank: the address of the first rank that is on the same network stack.
std::vector<std::string> stack_tags(std::span<const MachineFacts> machines,
                                    std::span<const Address> addresses) {
  absl::flat_hash_map<decltype(Address::ip), std::string> stacks;
  std::vector<std::string> tags;
  for (size_t rank = 0; rank < machines.size(); ++rank) {
    const std::vector<Address>& own = machines[rank].addresses;
    const auto known =
        std::ranges::find_if(own, [&](const Address& each) { return stacks.contains(each.ip); });
    const Address& address = known != own.end() ? *known : addresses[rank];
    tags.push_back(stacks.try_emplace(address.ip, ip_text(address)).first->second);
  }
  return tags;
}

std::string kernel_tag(const MachineFacts& machine) {
  return machine.kernel.substr(0, kKernelIdDigits);
}

// A container has a host name of its own. So a rank with the default name takes that of its
// kernel's first rank, or of the first one there that the user has named.
void merge_containers(std::vector<Site>& sites, std::span<const MachineFacts> machines) {
  absl::flat_hash_map<std::string_view, size_t> first;
  for (const bool named_by_user : {true, false}) {
    for (size_t rank = 0; rank < sites.size(); ++rank) {
      const MachineFacts& machine = machines[rank];
      if (machine.kernel.empty() || machine.named_by_user != named_by_user) continue;
      const size_t mate = first.try_emplace(machine.kernel, rank).first->second;
      if (named_by_user || sites[rank].node == sites[mate].node) continue;
      if (sites[rank].domain != sites[mate].domain) {
        throw std::invalid_argument(fmt::format(
            "ranks {} and {} have the host names {:?} and {:?} but one boot ID, so they share a "
            "machine, and yet their domains are {:?} and {:?}; give them the same HOLDFAST_DOMAIN, "
            "or set HOLDFAST_NODE to have them count as separate nodes",
            mate, rank, sites[mate].node, sites[rank].node, sites[mate].domain,
            sites[rank].domain));
      }
      sites[rank].node = sites[mate].node;
    }
  }
}

bool all_named(std::span<const Site> sites, const std::string& name) {
  return std::ranges::all_of(sites, [&](const Site& site) { return site.node == name; });
}

enum class Namesake : uint8_t { kNo, kPlain, kByKernel, kByAddress };

Namesake compare_names(const std::string& node, const std::string& name) {
  if (node == name) return Namesake::kPlain;
  if (!node.starts_with(name) || node[name.size()] != '@') return Namesake::kNo;
  const std::string tag = node.substr(name.size() + 1);
  if (parse_ip(tag)) return Namesake::kByAddress;
  const bool is_kernel =
      tag.size() == kKernelIdDigits && std::ranges::all_of(tag, absl::ascii_isxdigit);
  return is_kernel ? Namesake::kByKernel : Namesake::kNo;
}

}  // namespace

std::string kernel_id() {
  std::string id;
  std::ifstream("/proc/sys/kernel/random/boot_id") >> id;
  return id;
}

Kernel kernel_of(const std::string& boot_id) {
  return {boot_id.empty() ? 0 : static_cast<uint32_t>(hash_of(boot_id)) | 1};
}

std::string only_kernel(std::span<const MachineFacts> machines) {
  const std::string& first = machines.front().kernel;
  const auto same = [&](const MachineFacts& machine) { return machine.kernel == first; };
  return std::ranges::all_of(machines, same) ? first : "";
}

std::vector<Site> name_machines(std::vector<Site> sites, std::span<const MachineFacts> machines,
                                std::span<const Address> addresses) {
  struct NameUse {
    std::string first_tag;
    bool several = false;
    bool named_by_user = false;
  };
  std::vector<std::string> tags = stack_tags(machines, addresses);
  const bool by_kernel = only_kernel(machines).empty();
  if (by_kernel) merge_containers(sites, machines);
  absl::flat_hash_map<std::string, NameUse> names;
  for (size_t rank = 0; rank < sites.size(); ++rank) {
    const MachineFacts& machine = machines[rank];
    if (by_kernel && !machine.kernel.empty()) tags[rank] = kernel_tag(machine);
    NameUse& use = names.try_emplace(sites[rank].node, NameUse{tags[rank]}).first->second;
    use.several = use.several || tags[rank] != use.first_tag;
    use.named_by_user = use.named_by_user || machine.named_by_user;
  }
  for (size_t rank = 0; rank < sites.size(); ++rank) {
    const NameUse& use = names[sites[rank].node];
    if (use.several && (!use.named_by_user || names.size() == 1)) {
      sites[rank].node += '@' + tags[rank];
    }
  }
  return sites;
}

std::string name_restarted(const std::string& name, const MachineFacts& machine,
                           const Address& address, std::span<const Site> sites,
                           std::span<const Address> addresses, const std::string& job_kernel) {
  std::string by_kernel = name + '@' + kernel_tag(machine);
  if (std::ranges::count(sites, by_kernel, &Site::node) > 0) return by_kernel;
  std::vector<Namesake> found;
  for (size_t rank = 0; rank < sites.size(); ++rank) {
    const Namesake namesake = compare_names(sites[rank].node, name);
    const bool here = is_loopback(addresses[rank]) ||
                      std::ranges::count(machine.addresses, addresses[rank].ip, &Address::ip) > 0;
    if (here && (namesake == Namesake::kPlain || namesake == Namesake::kByAddress)) {
      return sites[rank].node;
    }
    found.push_back(namesake);
  }
  const auto has = [&](Namesake kind) { return std::ranges::count(found, kind) > 0; };
  // In a job on several kernels, a new address may be only a new container on a known host.
  const bool told_apart = !machine.named_by_user && !job_kernel.empty();
  if (!has(Namesake::kByKernel) && !has(Namesake::kByAddress) &&
      !(has(Namesake::kPlain) && (told_apart || all_named(sites, name)))) {
    return name;
  }
  const bool other_kernel =
      job_kernel.empty() ? has(Namesake::kByKernel) : job_kernel != machine.kernel;
  return other_kernel && !machine.kernel.empty() ? by_kernel : name + '@' + ip_text(address);
}

}  // namespace holdfast::core
