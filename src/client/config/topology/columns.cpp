#include "client/config/topology/columns.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <utility>

namespace holdfast::core {
namespace {

// Column names, the likeliest first.
constexpr auto kHostTitles = std::to_array<std::string_view>({"host", "node", "server", "name"});
constexpr auto kDomainTitles =
    std::to_array<std::string_view>({"failuredomain", "faultdomain", "chassis", "enclosure",
                                     "domain", "rack", "cabinet", "switch", "block"});

constexpr std::string_view kTooManyCells =
    "has more columns than expected; quote a name that has spaces, or name the columns in a "
    "header such as \"host,chassis,rack\"";
constexpr std::string_view kSeparateColumns =
    "separate the columns with commas or tabs, or align them, each with a title of one word and a "
    "cell in every row";
constexpr std::string_view kSingleBlank =
    "has over two columns and a single blank, which may separate two columns or two words of one";

std::string plain_title(std::string_view title) {
  std::string plain = lower_case(title);
  std::erase_if(plain, [](char c) { return c == ' ' || c == '_' || c == '-'; });
  if (plain.ends_with('#')) plain.pop_back();
  return plain;
}

std::optional<size_t> find_column(const Cells& titles, std::span<const std::string_view> names) {
  constexpr auto kEndings = std::to_array<std::string_view>(
      {"", "s", "name", "names", "list", "id", "number", "no", "no.", "nr", "nr.", "num"});
  std::vector<std::string> plain;
  std::ranges::transform(titles, std::back_inserter(plain), plain_title);
  for (const std::string_view name : names) {
    for (const std::string_view ending : kEndings) {
      const auto found = std::ranges::find_if(plain, [&](std::string_view title) {
        return title.starts_with(name) && title.substr(name.size()) == ending;
      });
      if (found != plain.end()) return found - plain.begin();
    }
  }
  return std::nullopt;
}

size_t count_to_last_filled(const Cells& cells) {
  size_t count = cells.size();
  while (count > 0 && cells[count - 1].empty()) --count;
  return count;
}

Cells cells_of(const TopologyLine& line, std::string_view separator) {
  return line.cells.empty() ? fields_of(line.text, separator)
                            : Cells(line.cells.begin(), line.cells.end());
}

Cells filled_cells_of(const TopologyLine& line, std::string_view separator) {
  Cells cells = cells_of(line, separator);
  std::erase(cells, "");
  return cells;
}

// The words of a row, or what is between its tabs if it has more than `count` words.
Cells aligned_cells(const TopologyLine& row, size_t count) {
  Cells cells = filled_fields_of(row.text, kBlanks);
  if (cells.size() > count && separator_of(row.text) == "\t") {
    cells = filled_fields_of(row.text, "\t");
  }
  return cells;
}

// Where a cell begins and ends in its line.
std::pair<ptrdiff_t, ptrdiff_t> edges_of(std::string_view cell, const TopologyLine& line) {
  const ptrdiff_t begin = cell.data() - line.text.data();
  return {begin, begin + std::ssize(cell)};
}

// The same in characters, as a reader sees them.
std::pair<ptrdiff_t, ptrdiff_t> visible_edges_of(std::string_view cell, const TopologyLine& line) {
  const auto characters_before = [&](ptrdiff_t edge) {
    return std::count_if(line.text.begin(), line.text.begin() + edge,
                         [](unsigned char byte) { return (byte & 0xC0) != 0x80; });
  };
  const auto [begin, end] = edges_of(cell, line);
  return {characters_before(begin), characters_before(end)};
}

bool are_aligned(const Cells& cells, const TopologyLine& row, const Cells& titles,
                 const TopologyLine& header) {
  return std::ranges::equal(cells, titles, [&](std::string_view cell, std::string_view title) {
    const auto [begin, end] = visible_edges_of(cell, row);
    const auto [title_begin, title_end] = visible_edges_of(title, header);
    return begin == title_begin || end == title_end;
  });
}

// Whether only one space stands between two of these parts of a line, and no tab or quote.
bool has_single_blank(const Cells& cells) {
  return std::ranges::adjacent_find(cells, [](std::string_view left, std::string_view right) {
           return std::string_view(left.end(), right.begin()) == " ";
         }) != cells.end();
}

bool is_padded(const TopologyLine& line) {
  return trim_blanks(line.text).find("  ") != std::string_view::npos;
}

}  // namespace

std::string_view separator_of(std::string_view text) {
  for (const std::string_view separator : {";", "|", "\t", ","}) {
    if (filled_fields_of(text, separator).size() > 1) return separator;
  }
  return kBlanks;
}

bool joins_hosts(const TopologyLine& line) {
  const Cells words = split_outside_brackets(trim_blanks(line.text), kBlanks);
  const Cells listed = filled_fields_of(words[0], ",");
  if (words.size() < 2 || words[0].ends_with(',') || listed.size() < 2) return false;
  return words.back().starts_with('"') || are_alike(listed[0], listed[1]) ||
         listed[1].ends_with(']') || (listed.size() > 2 && is_numbered(listed.back()));
}

bool is_domain_title(std::string_view title) {
  return find_column({title}, kDomainTitles).has_value();
}

HostsAndDomain bare_entry(const TopologyLine& line, std::string_view separator) {
  const bool aligned = separator == kBlanks || fields_of(line.text, separator).size() == 1;
  Cells cells = aligned ? aligned_cells(line, 2) : filled_fields_of(line.text, separator);
  if (cells.size() > 2) line.refuse(kTooManyCells);
  cells.resize(2);
  return {cells[0], cells[1]};
}

HostsAndDomain Header::Columns::pick(Cells cells) const {
  cells.resize(titles.size());
  return {cells[hosts], cells[domain]};
}

Header::Header(const TopologyLine& line, std::string_view separator, Columns all, Columns filled)
    : line_(&line), separator_(separator), all_(std::move(all)), filled_(std::move(filled)) {}

std::optional<Header::Columns> Header::columns_of(Cells titles) {
  const auto hosts = find_column(titles, kHostTitles);
  const auto domain = find_column(titles, kDomainTitles);
  if (!hosts || !domain) return std::nullopt;
  return Columns{std::move(titles), *hosts, *domain};
}

std::optional<Header> Header::of(const TopologyLine& line) {
  if (line.is_surely_row) return std::nullopt;
  const std::string_view separator =
      line.cells.empty() ? separator_of(line.text) : std::string_view(&line.separator, 1);
  auto all = columns_of(cells_of(line, separator));
  auto filled = columns_of(filled_cells_of(line, separator));
  if (!all || !filled) return std::nullopt;
  return Header(line, separator, std::move(*all), std::move(*filled));
}

std::optional<CsvShape> Header::shape() const {
  if (separator_ == kBlanks) return std::nullopt;
  return CsvShape{separator_.front(), all_.titles.size(), all_.hosts, all_.domain};
}

HostsAndDomain Header::entry_of(const TopologyLine& row) const {
  const std::string domain = plain_title(filled_.titles[filled_.domain]);
  if (std::ranges::count(filled_.titles, domain, plain_title) > 1) {
    line_->refuse("has the domains' title twice; call the right column \"failure_domain\"");
  }
  const auto is_hardware = [](std::string_view title) {
    return is_domain_title(title) && !plain_title(title).starts_with("domain");
  };
  if (domain.starts_with("domain") && std::ranges::any_of(filled_.titles, is_hardware)) {
    line_->refuse(
        "has a \"domain\" that may be one of DNS, and another column that may have the failure "
        "domains; call the right one \"failure_domain\"");
  }
  Cells cells = cells_of(row, separator_);
  if (separator_ == kBlanks || cells.size() == 1) return between_blanks(row);
  if (separator_ == "\t") return between_tabs(row);
  if (count_to_last_filled(cells) > all_.titles.size()) row.refuse(kTooManyCells);
  return all_.pick(std::move(cells));
}

// Blanks show neither an empty cell nor that two words are one title, so the counts must agree.
HostsAndDomain Header::between_blanks(const TopologyLine& row) const {
  const Cells cells = aligned_cells(row, filled_.titles.size());
  if (cells.size() > filled_.titles.size()) row.refuse(kTooManyCells);
  if (cells.size() == 1) return {cells[0], ""};
  if (cells.size() < filled_.titles.size()) {
    row.refuse(fmt::format("has {} cells, but the header in line {} has {} titles; {}",
                           cells.size(), line_->number, filled_.titles.size(), kSeparateColumns));
  }
  refuse_shifted_cells(row, cells);
  refuse_single_blanks(row, cells);
  return filled_.pick(cells);
}

// The counts also agree if one title and a later cell have two words each. So in a table of more
// than two columns, a single blank separates cells only where each of them stands under its title.
void Header::refuse_single_blanks(const TopologyLine& row, const Cells& cells) const {
  if (cells.size() <= 2) return;
  const bool has_blank_titles = separator_ == kBlanks;
  if (has_blank_titles && are_aligned(cells, row, filled_.titles, *line_)) return;
  // No title of two words can shift the first two columns.
  const bool may_be_shifted = has_blank_titles && std::max(filled_.hosts, filled_.domain) > 1;
  if (has_single_blank(cells)) row.refuse(fmt::format("{}; {}", kSingleBlank, kSeparateColumns));
  if (may_be_shifted && has_single_blank(filled_.titles)) {
    line_->refuse(fmt::format("{}; {}", kSingleBlank, kSeparateColumns));
  }
}

// An empty cell shows only in the alignment.
// The cell after the two that matter shows a title such as "Chassis Slot".
void Header::refuse_shifted_cells(const TopologyLine& row, const Cells& cells) const {
  if (!is_padded(*line_) && !is_padded(row)) return;
  const auto is_under = [&](size_t cell, size_t title) {
    const auto [begin, end] = edges_of(cells[cell], row);
    const auto [title_begin, title_end] = edges_of(filled_.titles[title], *line_);
    return begin == title_begin || end == title_end;
  };
  const size_t count = std::min(std::max(filled_.hosts, filled_.domain) + 2, cells.size());
  for (size_t cell = 0; cell < count; ++cell) {
    for (size_t title = 0; title < cells.size() && !is_under(cell, cell); ++title) {
      if (!is_under(cell, title)) continue;
      row.refuse(fmt::format("has {:?} under {:?}, but by its count it is {:?}; {}", cells[cell],
                             filled_.titles[title], filled_.titles[cell], kSeparateColumns));
    }
  }
}

// A spreadsheet writes one tab after each cell, and may leave out the last empty ones. People
// repeat tabs, and mix them with spaces, to align. All the readings that fit the header must agree.
HostsAndDomain Header::between_tabs(const TopologyLine& row) const {
  std::vector<HostsAndDomain> readings;
  const Cells cells = cells_of(row, "\t");
  const bool complete = cells.size() == all_.titles.size();
  if (count_to_last_filled(cells) <= all_.titles.size()) {
    const HostsAndDomain by_place = all_.pick(cells);
    if (complete || (!by_place.hosts.empty() && !by_place.domain.empty())) {
      readings.push_back(by_place);
    }
  }
  const Cells aligned = filled_cells_of(row, "\t");
  const Cells words = filled_fields_of(row.text, kBlanks);
  if (aligned.size() > filled_.titles.size() && readings.empty()) row.refuse(kTooManyCells);
  if (aligned.size() == filled_.titles.size()) {
    readings.push_back(filled_.pick(aligned));
  } else if (!complete && words.size() == filled_.titles.size()) {
    if (readings.empty()) refuse_single_blanks(row, words);
    readings.push_back(filled_.pick(words));
  }
  if (readings.empty()) return {all_.pick(cells).hosts, ""};
  if (readings.front() != readings.back()) {
    row.refuse(fmt::format("may put {:?} in {:?}, or {:?} in {:?}; {}", readings.front().hosts,
                           readings.front().domain, readings.back().hosts, readings.back().domain,
                           kSeparateColumns));
  }
  return readings.front();
}

}  // namespace holdfast::core
