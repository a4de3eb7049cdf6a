#include "client/topology_rows.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <optional>
#include <set>
#include <span>
#include <stdexcept>

#include "client/topology_text.h"

namespace holdfast::core {
namespace {

using Fields = std::vector<std::string_view>;
using Line = TopologyLine;

// Column names, the likeliest first.
constexpr auto kHostNames = std::to_array<std::string_view>({"host", "node", "server", "name"});
constexpr auto kDomainNames =
    std::to_array<std::string_view>({"failuredomain", "faultdomain", "chassis", "enclosure",
                                     "domain", "rack", "cabinet", "switch", "block"});

constexpr auto kPlaceholders = std::to_array<std::string_view>(
    {"-", "?", "n/a", "nan", "inf", "infinity", "null", "none", "unknown", "tbd"});

struct Columns {
  std::string_view separators;
  size_t count = 0;
  size_t host = 0;
  size_t domain = 1;
};

[[noreturn]] void refuse(const Line& line, std::string_view why) {
  throw std::invalid_argument(
      fmt::format("line {}: {:?} {}", line.number, line.text.substr(0, 80), why));
}

std::string_view unquoted(std::string_view field) {
  field = trim_blanks(field);
  if (field.size() >= 2 && field.front() == field.back() && field.find_first_of("\"'") == 0) {
    return trim_blanks(field.substr(1, field.size() - 2));
  }
  return field;
}

Fields fields_of(std::string_view text, std::string_view separators) {
  Fields fields = split_outside_brackets(text, separators);
  std::ranges::transform(fields, fields.begin(), unquoted);
  return fields;
}

Fields filled_fields_of(std::string_view text, std::string_view separators) {
  Fields fields = fields_of(text, separators);
  std::erase(fields, "");
  return fields;
}

std::string_view stem(std::string_view name) {
  return name.substr(0, name.find_first_of("[0123456789"));
}

std::string_view separators_of(std::string_view text) {
  for (const std::string_view separators : {";", "|", "\t"}) {
    if (filled_fields_of(text, separators).size() > 1) return separators;
  }
  // The comma of "n1,n2 c1" joins hosts; that of "n1,Chassis 1" separates columns.
  const Fields words = filled_fields_of(text, " \t");
  const Fields listed = filled_fields_of(words.empty() ? "" : words[0], ",");
  const bool quotes_last_word =
      !words.empty() && text.find(" \"") != text.npos && !words[0].ends_with(',');
  const bool lists_hosts = words.size() == 2 && listed.size() > 1 &&
                           (listed.size() > 2 || quotes_last_word ||
                            stem(listed[0]) == stem(listed[1]) || listed[1].ends_with(']'));
  return !lists_hosts && split_outside_brackets(text, ",").size() > 1 ? "," : " \t";
}

// A spreadsheet's empty cell is a column, but tabs and spaces may be repeated for alignment.
Fields cells_of(std::string_view text, const Columns& columns) {
  Fields cells = fields_of(text, columns.separators);
  const bool aligned = columns.separators == " \t" || columns.count == 0 ||
                       (columns.separators == "\t" && cells.size() != columns.count);
  if (aligned) std::erase(cells, "");
  return cells;
}

std::optional<size_t> find_column(const Fields& titles, std::span<const std::string_view> names) {
  for (const std::string_view name : names) {
    for (size_t column = 0; column < titles.size(); ++column) {
      std::string title = lower_case(titles[column]);
      std::erase_if(title, [](char c) { return c == ' ' || c == '_' || c == '-'; });
      if (!title.starts_with(name)) continue;
      for (const std::string_view ending : {"", "s", "name", "names", "list", "id", "number"}) {
        if (title.substr(name.size()) == ending) return column;
      }
    }
  }
  return std::nullopt;
}

std::optional<Columns> header_of(std::string_view text) {
  Columns columns{separators_of(text)};
  const Fields titles = columns.separators == " \t" || columns.separators == "\t"
                            ? filled_fields_of(text, columns.separators)
                            : fields_of(text, columns.separators);
  const auto host = find_column(titles, kHostNames);
  const auto domain = find_column(titles, kDomainNames);
  if (!host || !domain) return std::nullopt;
  return Columns{columns.separators, titles.size(), *host, *domain};
}

TopologyRow table_row(const Line& line, const std::optional<Columns>& header) {
  // Rows added later often have other separators than the header.
  Columns columns = header.value_or(Columns{});
  if (!header || split_outside_brackets(line.text, columns.separators).size() == 1) {
    columns.separators = separators_of(line.text);
  }
  Fields cells = cells_of(line.text, columns);
  if (header && columns.separators == " \t" && cells.size() != columns.count) {
    cells = filled_fields_of(line.text, separators_of(line.text));
  }
  while (!cells.empty() && cells.back().empty()) cells.pop_back();
  if (cells.size() <= std::max(columns.host, columns.domain) || cells[columns.host].empty() ||
      cells[columns.domain].empty()) {
    refuse(line, "needs a host and its domain, as in \"nid[001-064] chassis1\"");
  }
  if (cells.size() > (header ? columns.count : 2)) {
    refuse(line,
           "has more columns than expected; quote a name that has spaces, or name the columns in "
           "a header such as \"host,chassis,rack\"");
  }
  // Hosts with a placeholder are not in one domain, and may be in any of the others.
  const std::string domain = lower_case(cells[columns.domain]);
  if (std::ranges::find(kPlaceholders, domain) != kPlaceholders.end()) {
    refuse(line, "has a placeholder for its domain; fill it in, or remove the line");
  }
  if (domain.find("</") != std::string::npos)
    refuse(line, "has HTML in its domain; remove the tags");
  std::string_view hosts = cells[columns.host];
  if (hosts.ends_with(':')) hosts.remove_suffix(1);
  if (cells[columns.domain].find('[') != std::string_view::npos) {
    refuse(line,
           "has a range as its domain; put the hosts first, or add the header \"domain hosts\"");
  }
  return {line.number, std::string(hosts), std::string(cells[columns.domain])};
}

// With no header, "n1,login c1" may be two hosts in c1, or one in "login c1". The wrong guess would
// make two domains of one. So the comma is trusted only before the likes of "Chassis 1" or
// "Rack B", and only if no row has a domain that is just "1" or "B".
void refuse_if_ambiguous(const Line& line, const std::set<std::string>& domains) {
  if (separators_of(line.text) != ",") return;
  const Fields words = filled_fields_of(split_outside_brackets(line.text, ",")[1], " \t");
  if (words.size() < 2) return;
  const std::string last = lower_case(words.back());
  const bool is_label = last.size() == 1 || last.find_first_of("#0123456789") == 0;
  if (is_label && !domains.contains(last)) return;
  refuse(line,
         "may be a list of hosts, or a host and a domain with a space; quote the domain, or add "
         "the header \"host domain\" or \"host,domain\"");
}

bool is_slurm_line(const Line& line) {
  const std::string text = lower_case(trim_blanks(line.text));
  const std::string_view key = trim_blanks(std::string_view(text).substr(0, text.find('=')));
  return key.size() < text.size() &&
         (key == "switchname" || key == "blockname" || key == "blocksizes" || key == "nodes");
}

// A switch of switches gives no host a domain.
std::optional<TopologyRow> slurm_row(const Line& line) {
  TopologyRow row{line.number};
  const Fields words = filled_fields_of(line.text, " \t=");
  if (words.size() % 2 != 0) refuse(line, "needs a value for each name, as in Nodes=nid[001-064]");
  for (size_t i = 0; i < words.size(); i += 2) {
    const std::string key = lower_case(words[i]);
    if (key == "switchname" || key == "blockname") {
      row.domain = words[i + 1];
    } else if (key == "nodes") {
      row.hosts = words[i + 1];
    } else if (key != "switches" && key != "linkspeed" && key != "blocksizes") {
      refuse(line, fmt::format("has {:?}, which is no key of topology.conf", words[i]));
    }
  }
  if (words.size() == 2 && !row.domain.empty()) refuse(line, "needs Nodes= or Switches=");
  if (row.hosts.empty()) return std::nullopt;
  if (row.domain.empty()) refuse(line, "needs a SwitchName or BlockName for its nodes");
  return row;
}

bool is_total(const Line& line) {
  const Fields words = filled_fields_of(line.text, " \t,;|:");
  const std::string first = words.empty() ? "" : lower_case(words[0]);
  return first == "total" || first == "totals" || first == "subtotal" || first == "sum";
}

// With no header, "Cluster map" reads as a host in a domain. Such a row stands out: the others
// follow a pattern, and it shares neither that nor its domain with any of them.
void refuse_if_title(const TopologyRow& suspect, std::span<const TopologyRow> others) {
  if (suspect.hosts.find('[') != std::string::npos) return;
  bool numbered = false;
  for (const TopologyRow& row : others) {
    if (lower_case(stem(row.hosts)) == lower_case(stem(suspect.hosts)) ||
        lower_case(stem(row.domain)) == lower_case(stem(suspect.domain))) {
      return;
    }
    numbered = numbered || stem(row.hosts).size() < row.hosts.size();
  }
  if (!numbered) return;
  refuse({suspect.line, suspect.hosts + ' ' + suspect.domain},
         "looks like a title or a note; start it with #, or if it is a host, add the header \"host "
         "domain\"");
}

}  // namespace

std::vector<TopologyRow> topology_rows(std::string_view text) {
  const std::vector<Line> lines = topology_lines(text);
  // What stands above the first header is a title.
  constexpr ptrdiff_t kMaxTitleLines = 10;
  const auto titles_end = lines.begin() + std::min(std::ssize(lines), kMaxTitleLines);
  const auto first_header = std::find_if(
      lines.begin(), titles_end, [](const Line& line) { return header_of(line.text).has_value(); });

  std::vector<TopologyRow> rows;
  std::optional<Columns> header;
  std::vector<const Line*> without_header;
  for (auto line = lines.begin(); line != lines.end(); ++line) {
    if (is_slurm_line(*line)) {
      if (auto row = slurm_row(*line)) rows.push_back(std::move(*row));
    } else if (const auto found = header_of(line->text)) {
      header = found;
    } else if (line->text.starts_with("sep=") || is_total(*line)) {
      continue;  // A spreadsheet's additions.
    } else if (first_header == titles_end || line > first_header) {
      rows.push_back(table_row(*line, header));
      if (!header) without_header.push_back(&*line);
    }
  }
  std::set<std::string> domains;
  for (const TopologyRow& row : rows) domains.insert(lower_case(row.domain));
  for (const Line* line : without_header) refuse_if_ambiguous(*line, domains);
  if (!header && rows.size() > 1 && std::ranges::none_of(lines, is_slurm_line)) {
    refuse_if_title(rows.front(), std::span(rows).subspan(1));
    refuse_if_title(rows.back(), std::span(rows).first(rows.size() - 1));
  }
  return rows;
}

}  // namespace holdfast::core
