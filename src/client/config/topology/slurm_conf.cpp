#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <set>

#include "client/config/topology/rows.h"

namespace holdfast::core {
namespace {

constexpr auto kGroupKeys =
    std::to_array<std::string_view>({"switchname", "blockname", "ringname", "torusname"});
// These mark a group of groups. `scontrol` lists its nodes too, but it is no domain.
constexpr auto kParentKeys = std::to_array<std::string_view>({"switches", "aggregatedblock"});
constexpr auto kUnusedKeys =
    std::to_array<std::string_view>({"level", "linkspeed", "blockindex", "blocksize", "blocksizes",
                                     "ringsize", "dims", "placementdims", "anchors"});

std::vector<std::string_view> conf_words(const TopologyLine& line) {
  const std::string_view text = std::string_view(line.text).substr(0, line.text.find('#'));
  const auto is_key = [&](std::string_view word) {
    const size_t next = text.find_first_not_of(" \t", word.end() - text.begin());
    return next != std::string_view::npos && text[next] == '=';
  };
  // `scontrol` prints "Nodes=" with nothing after it for a switch that has none.
  std::vector<std::string_view> words;
  bool awaits_value = false;
  for (const std::string_view word : filled_fields_of(text, " \t=")) {
    if (awaits_value && is_key(word)) words.emplace_back();
    words.push_back(word);
    awaits_value = is_key(word) && lower_case(word) == "nodes";
  }
  if (awaits_value) words.emplace_back();
  return words;
}

bool is_include(std::span<const std::string_view> words) {
  return words.size() == 2 && lower_case(words[0]) == "include";
}

void read_group(const TopologyLine& line, std::span<const std::string_view> words,
                TopologyRows& rows) {
  if (words.size() % 2 != 0) line.refuse("needs a value for each name, as in Nodes=nid[001-064]");
  TopologyRow row{line.number};
  bool is_parent = false;
  for (size_t i = 0; i < words.size(); i += 2) {
    const std::string key = lower_case(words[i]);
    if (is_among(key, kGroupKeys) || key == "nodes") {
      std::string& value = key == "nodes" ? row.hosts : row.domain;
      if (!value.empty())
        line.refuse("has two names or two lists of nodes; give each group a line");
      value = words[i + 1];
    } else if (is_among(key, kParentKeys)) {
      is_parent = true;
    } else if (!is_among(key, kUnusedKeys)) {
      line.refuse(fmt::format("has {:?}, which is no key of topology.conf", words[i]));
    }
  }
  if (is_parent || row.hosts.empty() || row.hosts == "(null)") return;
  if (row.domain.empty()) line.refuse("needs a SwitchName, BlockName or RingName for its nodes");
  rows.push_back(std::move(row));
}

TopologyRows read_conf(std::span<const TopologyLine> lines, const std::filesystem::path& folder,
                       std::set<std::string>& included) {
  TopologyRows rows;
  for (const TopologyLine& line : lines) {
    const std::vector<std::string_view> words = conf_words(line);
    if (!is_include(words)) {
      read_group(line, words, rows);
      continue;
    }
    if (!included.emplace(words[1]).second) line.refuse("includes that file a second time");
    try {
      const std::string text = read_topology_text(folder / words[1]);
      for (TopologyRow& row : read_conf(topology_lines(text), folder, included)) {
        rows.push_back({line.number, std::move(row.hosts), std::move(row.domain)});
      }
    } catch (const std::invalid_argument& error) {
      line.refuse(fmt::format("failed: {}", error.what()));
    }
  }
  return rows;
}

}  // namespace

bool is_slurm_conf(std::span<const TopologyLine> lines) {
  return std::ranges::any_of(lines, [](const TopologyLine& line) {
    const std::string key = lower_case(trim_blanks(line.text.substr(0, line.text.find('='))));
    return is_include(conf_words(line)) ||
           (line.text.find('=') != std::string::npos &&
            (is_among(key, kGroupKeys) || key == "nodes" || key == "blocksizes"));
  });
}

TopologyRows slurm_conf_rows(std::span<const TopologyLine> lines,
                             const std::filesystem::path& folder) {
  std::set<std::string> included;
  return read_conf(lines, folder, included);
}

}  // namespace holdfast::core
