#include <absl/strings/ascii.h>
#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <optional>
#include <set>

#include "config/topology/columns.h"
#include "config/topology/rows.h"

namespace holdfast::core {
namespace {

constexpr size_t kMaxTitleLines = 9;

// Without ASCII punctuation. The last are dashes, quotation marks and a ditto mark.
constexpr auto kPlaceholders = std::to_array<std::string_view>(
    {"",           "na",     "nan",    "inf",          "infinity", "null",        "none",
     "unknown",    "tbd",    "blank",  "ditto",        "same",     "sameasabove", "asabove",
     "seeabove",   "above",  "do",     "idem",         "tba",      "tbc",         "empty",
     "unassigned", "\u2013", "\u2014", "\u2019\u2019", "\u201c",   "\u201d",      "\u201e",
     "\u2033",     "\u3003"});
constexpr auto kTotals = std::to_array<std::string_view>({"total", "totals", "subtotal", "sum"});

// Taken for a name, it would make one domain of hosts from all the others.
bool is_placeholder(std::string_view domain) {
  if (domain == "DO") return false;  // Racks are lettered so, and "ditto" is not shortened so.
  std::string word = lower_case(domain);
  std::erase_if(word, [](unsigned char c) { return c == ' ' || absl::ascii_ispunct(c); });
  return is_among(word, kPlaceholders);
}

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

bool is_numbered(std::string_view name) { return name.find_first_of("0123456789") != name.npos; }

// Whether two names are the same but for their numbers.
bool are_alike(std::string_view one, std::string_view other) {
  const auto letters = [](std::string_view name) {
    std::string text = lower_case(name);
    std::erase_if(text, [](char c) { return c < 'a' || c > 'z'; });
    return text;
  };
  return letters(one) == letters(other) && is_numbered(one) == is_numbered(other);
}

// Whether the comma joins hosts, as in "n1,n2 c1", and so does not separate columns.
bool joins_hosts(const TopologyLine& line) {
  const Cells words = split_outside_brackets(trim_blanks(line.text), kBlanks);
  const Cells listed = filled_fields_of(words[0], ",");
  if (words.size() < 2 || words[0].ends_with(',') || listed.size() < 2) return false;
  return words.back().starts_with('"') || are_alike(listed[0], listed[1]) ||
         listed[1].ends_with(']') || (listed.size() > 2 && is_numbered(listed.back()));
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
  const Cells words = filled_fields_of(line.text, " \t,;|:");
  return words.empty() || line.text.starts_with("sep=") || is_among(lower_case(words[0]), kTotals);
}

// As in "Row 1 Rack #2A": each # follows a word with no number, and the last one ends the name.
bool numbers_its_parts(std::string_view domain) {
  const Cells words = filled_fields_of(domain, kBlanks);
  const auto follows_number = [](std::string_view word, std::string_view next) {
    return is_numbered(word) && next.starts_with('#');
  };
  return words.size() > 1 && words.back().starts_with('#') &&
         std::ranges::adjacent_find(words, follows_number) == words.end();
}

// "Rack #5" is a name. But "c1 #2024 new fan" may end in a comment, and would then split c1.
void refuse_comments(std::span<const TopologyLine> lines, const TopologyRows& rows) {
  std::set<std::string> domains;
  for (const TopologyRow& row : rows) domains.insert(lower_case(row.domain));
  if (std::ranges::all_of(rows, numbers_its_parts, &TopologyRow::domain)) return;
  for (const TopologyRow& row : rows) {
    const std::string_view domain = row.domain;
    const size_t mark = std::min(domain.find(" #"), domain.find("\t#"));
    if (mark == domain.npos) continue;
    const std::string_view stem = trim_blanks(domain.substr(0, mark));
    const bool is_name = !is_numbered(stem) && !domains.contains(lower_case(stem)) &&
                         domain.find_first_not_of("0123456789", mark + 2) == domain.npos;
    const auto line = std::ranges::lower_bound(lines, row.line, {}, &TopologyLine::number);
    const auto is_within = [&](char quote) {
      return line->text.find(quote + row.domain + quote) != std::string::npos;
    };
    if (is_name || is_within('"') || is_within('\'')) continue;
    line->refuse(
        "has a # that may be part of its domain, or begin a comment; quote the domain if it is "
        "part of it. Only for a comment, which is then ignored, put a blank after the #");
  }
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
  refuse_comments(lines, rows);
  return rows;
}

}  // namespace holdfast::core
