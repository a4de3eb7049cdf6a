#include <algorithm>
#include <array>
#include <optional>
#include <set>

#include "client/config/topology/columns.h"
#include "client/config/topology/domain_names.h"
#include "client/config/topology/rows.h"

namespace holdfast::core {
namespace {

constexpr size_t kMaxTitleLines = 9;

constexpr auto kTotals = std::to_array<std::string_view>({"total", "totals", "subtotal", "sum"});

TopologyRow row_of(const TopologyLine& line, HostsAndDomain entry) {
  auto& [hosts, domain] = entry;
  if (hosts.ends_with(':')) hosts.remove_suffix(1);
  if (hosts.empty()) line.refuse("needs a host and its domain, as in \"nid[001-064] chassis1\"");
  if (domain.find('[') != domain.npos) {
    line.refuse(
        "has a range as its domain; put the hosts first, or add the header \"domain hosts\"");
  }
  if (domain.find("</") != domain.npos) line.refuse("has HTML in its domain; remove the tags");
  if (is_placeholder(domain)) domain = "";
  return {line.number, std::string(hosts), std::string(domain)};
}

// A file with no header has one separator throughout.
std::string_view bare_separator(std::span<const TopologyLine> lines) {
  const std::string_view separator = separator_of(lines.front().text);
  const auto splits_at_blanks = [](const TopologyLine& line) {
    return joins_hosts(line) || (split_outside_brackets(line.text, ",").size() == 1 &&
                                 filled_fields_of(line.text, kBlanks).size() > 1);
  };
  return separator == "," && std::ranges::any_of(lines, splits_at_blanks) ? kBlanks : separator;
}

// "n1,login c1" may be two hosts in c1, and taking "login c1" for a name would make two domains of
// one. That cannot happen if all such names start alike, and no domain is just their last word.
void refuse_host_lists(std::span<const TopologyLine> lines, const TopologyRows& rows) {
  std::set<std::string> domains;
  for (const TopologyRow& row : rows) domains.insert(lower_case(row.domain));
  std::set<std::string> first_words;
  for (const TopologyLine& line : lines) {
    const std::string domain = lower_case(split_outside_brackets(line.text, ",").back());
    const Cells words = filled_fields_of(domain, kBlanks);
    if (words.size() < 2) continue;
    first_words.emplace(words.front());
    if (first_words.size() == 1 && !domains.contains(std::string(words.back()))) continue;
    line.refuse(
        "may be a list of hosts, or a host and a domain with a space; quote the domain, or add the "
        "header \"host domain\" or \"host,domain\"");
  }
}

// Launchers' hostfiles have a host on each line too: alone, or with a setting or a count of slots.
void refuse_hostfile(std::span<const TopologyLine> lines) {
  constexpr std::string_view kAdvice =
      "looks like a launcher's hostfile, which says nothing about failure domains; write each "
      "host's chassis beside it, under the header \"host domain\"";
  for (const TopologyLine& line : lines) {
    const Cells setting = split_outside_brackets(line.text, "=");
    const Cells words = filled_fields_of(setting[0], " \t,;|");
    if (setting.size() > 1 && (words.empty() || !is_domain_title(words.back()))) {
      line.refuse(kAdvice);
    }
  }
  // Nothing tells a count of slots from a rack's number.
  const auto has_at_most_a_count = [](const TopologyLine& line) {
    const Cells words = filled_fields_of(line.text, kBlanks);
    if (line.text.find_first_of("[,;|") != std::string::npos || words.size() > 2) return false;
    return words.size() < 2 || words[1].find_first_not_of("0123456789") == std::string_view::npos;
  };
  if (std::ranges::all_of(lines, has_at_most_a_count)) lines.front().refuse(kAdvice);
}

// "Cluster map" reads as a host in a domain. Such a row stands out: other hosts are numbered, and
// no other row has a domain like its own.
void refuse_title(const TopologyLine& line, const TopologyRow& row,
                  std::span<const TopologyRow> others) {
  const auto is_alike = [&](const TopologyRow& other) {
    return are_alike(other.domain, row.domain);
  };
  if (is_numbered(row.hosts) || std::ranges::none_of(others, is_numbered, &TopologyRow::hosts) ||
      std::ranges::any_of(others, is_alike)) {
    return;
  }
  line.refuse(
      "looks like a title, or a header with no column of domains; start it with #, or name the "
      "columns in a header such as \"host domain\"");
}

TopologyRows rows_without_header(std::span<const TopologyLine> lines) {
  refuse_hostfile(lines);
  const std::string_view separator = bare_separator(lines);
  TopologyRows rows;
  for (const TopologyLine& line : lines) {
    rows.push_back(row_of(line, bare_entry(line, separator)));
    if (std::ranges::count(rows.back().domain, '.') == 3 && is_address(rows.back().domain))
      line.refuse("has an address where its domain belongs");
  }
  if (separator == ",") refuse_host_lists(lines, rows);
  refuse_title(lines.front(), rows.front(), std::span(rows).subspan(1));
  refuse_title(lines.back(), rows.back(), std::span(rows).first(rows.size() - 1));
  return rows;
}

// A line that a spreadsheet adds: empty cells, a "sep=" hint, or a total.
bool is_spreadsheets_own(const TopologyLine& line) {
  if (line.is_surely_row) return false;
  const Cells words = filled_fields_of(line.text, " \t,;|:");
  return words.empty() || line.text.starts_with("sep=") || is_among(lower_case(words[0]), kTotals);
}

TopologyRows rows_of_table(std::span<const TopologyLine> lines) {
  const auto top = lines.first(std::min(lines.size(), kMaxTitleLines + 1));
  if (std::ranges::none_of(top, [](const auto& line) { return Header::of(line).has_value(); })) {
    return rows_without_header(lines);
  }
  // What stands above the first header is a title. Tables joined end to end have one each.
  TopologyRows rows;
  std::optional<Header> columns;
  for (const TopologyLine& line : lines) {
    if (const auto header = Header::of(line)) {
      columns = header;
    } else if (columns) {
      rows.push_back(row_of(line, columns->entry_of(line)));
    }
  }
  return rows;
}

}  // namespace

TopologyRows table_rows(std::vector<TopologyLine> lines) {
  std::erase_if(lines, is_spreadsheets_own);
  if (lines.empty()) return {};
  TopologyRows rows = rows_of_table(lines);
  restore_number_signs(lines, rows);
  refuse_split_domains(lines, rows);
  return rows;
}

}  // namespace holdfast::core
