#include "client/config/topology/topology.h"

#include <fmt/format.h>

#include <algorithm>
#include <set>
#include <stdexcept>

#include "client/config/topology/domain_names.h"
#include "client/config/topology/host_lists.h"

namespace holdfast::core {
namespace {

std::string canonical_host(std::string_view host) {
  if (host.ends_with('.')) host.remove_suffix(1);
  return lower_case(host);
}

}  // namespace

Topology::Topology(const std::filesystem::path& file)
    : label_(fmt::format("topology file {:?}", file.string())) {
  try {
    const std::string text = read_topology_text(file);
    std::vector<TopologyLine> lines = topology_lines(text);
    const bool is_csv = std::ranges::any_of(lines, &TopologyLine::is_surely_row);
    if (!is_csv && is_slurm_yaml(lines)) {
      for (const TopologyRows& rows : slurm_yaml_rows(plain_text(text))) add_slurms(rows);
    } else if (!is_csv && is_slurm_conf(lines)) {
      add_slurms(slurm_conf_rows(lines, file.parent_path()));
    } else {
      add_table(table_rows(std::move(lines)));
    }
    if (hosts_.empty()) {
      throw std::invalid_argument("it lists no hosts; add lines such as \"nid[001-064] chassis1\"");
    }
  } catch (const std::invalid_argument& error) {
    throw std::invalid_argument(fmt::format("{}: {}", label_, error.what()));
  }
}

std::vector<std::string> Topology::expand(const TopologyRow& row) {
  try {
    std::vector<std::string> hosts = expand_hosts(row.hosts, kMaxHosts - expanded_);
    expanded_ += hosts.size();
    std::ranges::transform(hosts, hosts.begin(), canonical_host);
    return hosts;
  } catch (const std::invalid_argument& error) {
    throw std::invalid_argument(fmt::format("line {}: {}", row.line, error.what()));
  }
}

void Topology::add_slurms(const TopologyRows& rows) {
  is_slurms_ = true;
  std::vector<std::vector<std::string>> groups;
  for (const TopologyRow& row : rows) {
    // Two topologies may group the same nodes in ways that do not fit together. The first wins.
    const auto known = [&](const std::string& host) { return by_name_.contains(host); };
    if (std::ranges::any_of(groups.emplace_back(expand(row)), known)) return;
  }
  absl::flat_hash_map<std::string, size_t> by_domain;
  std::set<std::set<std::string>> seen;
  for (size_t i = 0; i < rows.size(); ++i) {
    // Leaf switches that serve the very same nodes, as with two rails, are one domain.
    if (!seen.emplace(groups[i].begin(), groups[i].end()).second) continue;
    const auto [domain, added] = by_domain.try_emplace(rows[i].domain, domains_.size());
    if (added) domains_.push_back(rows[i].domain);
    for (const std::string& host : groups[i]) add(host, {domain->second, rows[i].line});
  }
}

void Topology::add_table(const TopologyRows& rows) {
  absl::flat_hash_map<std::string, size_t> by_spelling;
  for (const TopologyRow& row : rows) {
    if (row.domain.empty()) continue;
    const auto [domain, added] = by_spelling.try_emplace(spelling_of(row.domain), domains_.size());
    if (added) domains_.push_back(row.domain);
    for (const std::string& host : expand(row)) add(host, {domain->second, row.line});
  }
  // An inventory may have a row for each part of a host, and the domain on just one of them.
  for (const TopologyRow& row : rows) {
    if (!row.domain.empty()) continue;
    for (const std::string& host : expand(row)) {
      if (has(host)) continue;
      throw std::invalid_argument(
          fmt::format("line {}: {:?} has no domain, or only a placeholder; fill it in, as in "
                      "\"nid[001-064] chassis1\", or remove the line",
                      row.line, host));
    }
  }
}

void Topology::require_same(std::string_view host, Entry first, Entry second) const {
  if (first.domain == second.domain) return;
  throw std::invalid_argument(fmt::format(
      "line {}: host {:?} is in {:?}, but line {} puts it in {:?}; remove one of the two",
      second.line, host, domains_[second.domain], first.line, domains_[first.domain]));
}

void Topology::add(const std::string& host, Entry entry) {
  const std::string_view brief = short_name(host);
  for (const std::string_view name : {std::string_view(host), brief}) {
    const auto same = by_name_.find(std::string(name));
    if (same != by_name_.end()) require_same(host, same->second, entry);
  }
  if (brief.size() < host.size()) {
    auto& [first, other] =
        by_short_name_.try_emplace(std::string(brief), entry, entry).first->second;
    if (entry.domain != first.domain) other = entry;
  } else if (const auto full = by_short_name_.find(host); full != by_short_name_.end()) {
    require_same(host, full->second.first, entry);
    require_same(host, full->second.second, entry);
  }
  if (by_name_.emplace(host, entry).second) hosts_.push_back(host);
}

bool Topology::has(std::string_view host) const {
  const std::string name = canonical_host(host);
  return by_name_.contains(name) || by_name_.contains(std::string(short_name(name))) ||
         by_short_name_.contains(name);
}

const std::string& Topology::domain_of(std::string_view host) const {
  const std::string name = canonical_host(host);
  for (const std::string& form : {name, std::string(short_name(name))}) {
    const auto found = by_name_.find(form);
    if (found != by_name_.end()) return domains_[found->second.domain];
  }
  const auto full = by_short_name_.find(name);
  if (full == by_short_name_.end()) {
    throw std::invalid_argument(fmt::format(
        "{} has no host {:?} (its first is {:?}); add it, or {}", label_, host, hosts_.front(),
        is_slurms_ ? "if Slurm has another name for this node, start the ranks with srun or set "
                     "HOLDFAST_NODE to that name"
                   : "set HOLDFAST_DOMAIN"));
  }
  const auto [first, other] = full->second;
  if (first.domain != other.domain) {
    throw std::invalid_argument(
        fmt::format("{}: host {:?} could be that of line {} or of line {}; set HOLDFAST_NODE to "
                    "its full name",
                    label_, host, first.line, other.line));
  }
  return domains_[first.domain];
}

}  // namespace holdfast::core
