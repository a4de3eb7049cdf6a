#include "client/topology.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <cerrno>
#include <fstream>
#include <system_error>

#include "client/topology_hosts.h"
#include "client/topology_rows.h"
#include "client/topology_text.h"

namespace holdfast::core {
namespace {

constexpr size_t kMaxFileBytes = size_t{32} << 20;

std::string read_text(const std::filesystem::path& path) {
  std::ifstream file(path, std::ios::binary);
  std::string text;
  std::array<char, 1 << 14> chunk{};
  while (file && text.size() <= kMaxFileBytes) {
    file.read(chunk.data(), chunk.size());
    text.append(chunk.data(), file.gcount());
  }
  if (text.size() > kMaxFileBytes) {
    throw std::invalid_argument("it is over the limit of 32 MiB; use ranges such as nid[001-064]");
  }
  if (!file.eof()) {
    throw std::invalid_argument(std::generic_category().message(errno) +
                                "; check the path, and that every node mounts it");
  }
  if (text.find('\0') != std::string::npos) {
    throw std::invalid_argument("it is UTF-16 or binary; save it as UTF-8 text");
  }
  return text;
}

std::string canonical(std::string_view host) {
  if (host.ends_with('.')) host.remove_suffix(1);
  return lower_case(host);
}

// With each run of blanks as one space.
std::string spelling_of(std::string_view domain) {
  std::vector<std::string_view> words = split_outside_brackets(domain, " \t");
  std::erase(words, "");
  return lower_case(fmt::format("{}", fmt::join(words, " ")));
}

// The letters and numbers of a name, the same for "Rack-07", "rack 7" and "rack7".
std::string skeleton_of(std::string_view spelling) {
  std::string skeleton;
  bool in_number = false;
  for (const char c : spelling) {
    const bool digit = c >= '0' && c <= '9';
    if (digit && !in_number) skeleton += '#';
    in_number = digit;
    const bool mark = !digit && static_cast<uint8_t>(c) < 'a';
    if (!mark && (c != '0' || skeleton.back() != '#')) skeleton += c;
  }
  return skeleton;
}

}  // namespace

Topology::Topology(const std::filesystem::path& file)
    : label_(fmt::format("topology file {:?}", file.string())) {
  try {
    size_t room = kMaxHosts;
    for (const TopologyRow& row : topology_rows(read_text(file))) {
      try {
        const Entry entry{number_of(row.domain, row.line), row.line};
        for (const std::string& host : expand_hosts(row.hosts, room)) {
          add(canonical(host), entry);
          --room;
        }
      } catch (const std::invalid_argument& error) {
        throw std::invalid_argument(fmt::format("line {}: {}", row.line, error.what()));
      }
    }
    if (hosts_.empty()) {
      throw std::invalid_argument("it lists no hosts; add lines such as \"nid[001-064] chassis1\"");
    }
  } catch (const std::invalid_argument& error) {
    throw std::invalid_argument(fmt::format("{}: {}", label_, error.what()));
  }
}

// Taking two spellings of one domain for two domains could put all copies in one.
size_t Topology::number_of(const std::string& domain, size_t line) {
  const std::string spelling = spelling_of(domain);
  const auto [known, added] =
      by_skeleton_.try_emplace(skeleton_of(spelling), Entry{domains_.size(), line});
  if (added) domains_.push_back(domain);
  const Entry first = known->second;
  if (spelling_of(domains_[first.domain]) == spelling) return first.domain;
  throw std::invalid_argument(
      fmt::format("domain {:?} is too like {:?} of line {}; spell them the same, or give them "
                  "different letters or numbers",
                  domain, domains_[first.domain], first.line));
}

void Topology::require_same(std::string_view host, Entry first, Entry second) const {
  if (first.domain == second.domain) return;
  throw std::invalid_argument(
      fmt::format("host {:?} is in {:?}, but line {} puts it in {:?}; remove one of the two", host,
                  domains_[second.domain], first.line, domains_[first.domain]));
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

const std::string& Topology::domain_of(std::string_view host) const {
  const std::string name = canonical(host);
  for (const std::string& form : {name, std::string(short_name(name))}) {
    const auto found = by_name_.find(form);
    if (found != by_name_.end()) return domains_[found->second.domain];
  }
  const auto full = by_short_name_.find(name);
  if (full == by_short_name_.end()) {
    throw std::invalid_argument(
        fmt::format("{} has no host {:?} (its first is {:?}); add it, or set HOLDFAST_DOMAIN",
                    label_, host, hosts_.front()));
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

std::string domain_from_topology(const std::filesystem::path& file, std::string_view host) {
  return Topology(file).domain_of(host);
}

std::string domain_from_slurm(std::string_view address, std::string_view pattern) {
  std::vector<std::string_view> parts = split_outside_brackets(address, ".");
  // Only the pattern tells where the node's name starts, since that name may have dots itself.
  const auto levels =
      static_cast<size_t>(std::ranges::count(pattern.empty() ? address : pattern, '.'));
  parts.resize(std::min(levels, parts.size() - 1));
  std::erase(parts, "");  // Slurm leaves a level blank where the node has no switch.
  return parts.empty() ? "" : std::string(parts.back());
}

}  // namespace holdfast::core
