#pragma once

#include <absl/container/flat_hash_map.h>

#include <filesystem>
#include <string>
#include <string_view>
#include <vector>

namespace holdfast::core {

// A file that gives each host its failure domain; docs/topology.md has the forms that it takes.
// Errors are std::invalid_argument, and name the file and the line or host.
class Topology {
 public:
  explicit Topology(const std::filesystem::path& file);

  // Each once, in lower case and in the file's order.
  [[nodiscard]] const std::vector<std::string>& hosts() const { return hosts_; }
  // Case is ignored, and a short name matches a full one.
  [[nodiscard]] const std::string& domain_of(std::string_view host) const;

 private:
  struct Entry {
    size_t domain = 0;
    size_t line = 0;
  };

  size_t number_of(const std::string& domain, size_t line);
  void add(const std::string& host, Entry entry);
  void require_same(std::string_view host, Entry first, Entry second) const;

  std::string label_;
  std::vector<std::string> hosts_;
  std::vector<std::string> domains_;
  absl::flat_hash_map<std::string, Entry> by_skeleton_;  // Domains.
  absl::flat_hash_map<std::string, Entry> by_name_;
  // The entries of full names, by their short name: the first, and one that disagrees if any does.
  absl::flat_hash_map<std::string, std::pair<Entry, Entry>> by_short_name_;
};

std::string domain_from_topology(const std::filesystem::path& file, std::string_view host);

// The leaf switch or block, from SLURM_TOPOLOGY_ADDR ("core.leaf3.nid042") and
// SLURM_TOPOLOGY_ADDR_PATTERN ("switch.switch.node"; may be empty). Empty if they name none.
std::string domain_from_slurm(std::string_view address, std::string_view pattern);

}  // namespace holdfast::core
