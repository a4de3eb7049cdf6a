#pragma once

#include <absl/container/flat_hash_map.h>

#include <filesystem>
#include <string>
#include <string_view>
#include <vector>

#include "client/config/topology/rows.h"

namespace holdfast::core {

// A file that gives each host its failure domain; docs/topology-files.md has the forms that it
// takes. Errors are std::invalid_argument, and name the file and the line or host.
class Topology {
 public:
  explicit Topology(const std::filesystem::path& file);

  // Each once, in lower case and in the file's order.
  [[nodiscard]] const std::vector<std::string>& hosts() const { return hosts_; }
  // Slurm's files have its names for the nodes, which need not be their host names.
  [[nodiscard]] bool is_slurms() const { return is_slurms_; }
  // Case is ignored, and a short name matches a full one.
  [[nodiscard]] bool has(std::string_view host) const;
  [[nodiscard]] const std::string& domain_of(std::string_view host) const;

 private:
  struct Entry {
    size_t domain = 0;
    size_t line = 0;
  };

  std::vector<std::string> expand(const TopologyRow& row);
  void add_slurms(const TopologyRows& rows);
  void add_table(const TopologyRows& rows);
  void add(const std::string& host, Entry entry);
  void require_same(std::string_view host, Entry first, Entry second) const;

  std::string label_;
  bool is_slurms_ = false;
  size_t expanded_ = 0;  // Counts against kMaxHosts.
  std::vector<std::string> hosts_;
  std::vector<std::string> domains_;
  absl::flat_hash_map<std::string, Entry> by_name_;
  // The entries of full names, by their short name: the first, and one that disagrees if any does.
  absl::flat_hash_map<std::string, std::pair<Entry, Entry>> by_short_name_;
};

}  // namespace holdfast::core
