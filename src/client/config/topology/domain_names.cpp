#include "client/config/topology/domain_names.h"

#include <absl/strings/ascii.h>
#include <fmt/format.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <array>
#include <map>
#include <set>
#include <stdexcept>

#include "client/config/topology/columns.h"
#include "client/config/topology/unicode.h"

namespace holdfast::core {
namespace {

// Without blanks and punctuation.
constexpr auto kPlaceholders = std::to_array<std::string_view>(
    {"na",      "nan",    "inf",  "infinity", "null",    "none",     "blank",      "empty",
     "missing", "tbd",    "tba",  "tbc",      "ditto",   "dito",     "do",         "idem",
     "ibid",    "ibidem", "same", "above",    "asabove", "seeabove", "sameasabove"});
// Placeholders after "un" or "not".
constexpr auto kNegated = std::to_array<std::string_view>(
    {"known", "assigned", "defined", "specified", "set", "available", "applicable", "allocated"});

constexpr std::string_view kSignOrComment =
    "has a # that may be part of its domain, or begin a comment; quote the domain if it is "
    "part of it. Only for a comment, which is then ignored, put a blank after the #";

bool is_digit(char32_t c) { return c >= '0' && c <= '9'; }

// The letters and numbers of a name, the same for "Rack-07", "rack 7" and "rack7".
std::u32string skeleton_of(std::string_view name) {
  std::u32string skeleton;
  bool in_number = false;
  for (const char32_t c : folded(name)) {
    if (is_digit(c) && !in_number) skeleton += '#';
    in_number = is_digit(c);
    if (c != ' ' && (c != '0' || skeleton.back() != '#')) skeleton += c;
  }
  return skeleton;
}

// The same for "c1" and "c2", but not for "c".
std::u32string series_of(std::string_view name) {
  std::u32string series = skeleton_of(name);
  std::erase_if(series, is_digit);
  return series;
}

// A spreadsheet may write 7 as "7.0" or "7,00".
std::string_view without_zero_decimals(std::string_view name) {
  const size_t point = name.find_first_not_of("0123456789");
  const bool is_whole = point > 0 && point == name.find_first_of(".,") &&
                        name.find_first_not_of('0', point + 1) == name.npos;
  return is_whole ? name.substr(0, point) : name;
}

// Two names may mean one domain if they share one of these.
std::array<std::u32string, 2> skeletons_of(std::string_view name) {
  return {skeleton_of(name), skeleton_of(without_zero_decimals(trim_blanks(name)))};
}

// The first row with each name, by the name's skeleton.
using Names = std::map<std::u32string, const TopologyRow*>;

// Returns an earlier row that has the skeleton and another spelling, if there is one.
const TopologyRow* add_name(Names& names, std::u32string skeleton, const TopologyRow& row) {
  const TopologyRow* first = names.try_emplace(std::move(skeleton), &row).first->second;
  return spelling_of(first->domain) == spelling_of(row.domain) ? nullptr : first;
}

void refuse_two_spellings(const TopologyRows& rows) {
  Names names;
  for (const TopologyRow& row : rows) {
    for (const std::u32string& key : skeletons_of(row.domain)) {
      const TopologyRow* other = add_name(names, key, row);
      if (other == nullptr) continue;
      throw std::invalid_argument(
          fmt::format("line {}: domain {:?} is too like {:?} of line {}; copy one over the other, "
                      "or give them different letters or numbers",
                      row.line, row.domain, other->domain, other->line));
    }
  }
}

const TopologyLine& line_of(const TopologyRow& row, std::span<const TopologyLine> lines) {
  return *std::ranges::lower_bound(lines, row.line, {}, &TopologyLine::number);
}

// What is left of a row's domain if a # in it begins a comment, for each such #.
Cells before_comments(const TopologyRow& row, const TopologyLine& line) {
  Cells stems;
  const std::string_view name = std::string_view(row.domain).substr(0, kMaxDomainBytes);
  for (size_t mark = name.find('#'); mark != name.npos; mark = name.find('#', mark + 1)) {
    stems.push_back(name.substr(0, mark));
  }
  for (const char quote : {'"', '\''}) {
    if (line.text.find(quote + row.domain + quote) != std::string::npos) stems.clear();
  }
  return stems;
}

std::string_view last_word(std::string_view text) {
  text = trim_blanks(text);
  return text.substr(text.find_last_of(kBlanks) + 1);
}

bool ends_in_number_sign(std::string_view name) { return last_word(name).find('#') != name.npos; }

// As in "#12" or "#2A".
bool is_label(std::string_view text) {
  return text.find_first_not_of("0123456789", 1) >= text.size() - 1;
}

// As in "Rack #4711" or "R1#2", but not in "c1#4711" or "left#2 fans".
bool may_count_hardware(std::string_view name, std::string_view stem) {
  constexpr size_t kMostLabelBytes = 3;
  return is_domain_title(last_word(stem)) || name.size() - stem.size() <= kMostLabelBytes;
}

// How many traits a # has of the one in "c1 #2024 new fan": a number before, a blank before, and
// text after. If every name ends in a number sign, "Row 1 Rack #2A" has only the blank.
ptrdiff_t comment_traits(std::string_view name, std::string_view stem, bool all_end_so) {
  const bool follows_blank = trim_blanks(stem) != stem;
  const auto traits = {is_numbered(follows_blank && !all_end_so ? stem : last_word(stem)),
                       follows_blank, !all_end_so && !is_label(name.substr(stem.size()))};
  return std::ranges::count(traits, true);
}

// A # that may begin a comment matters only if the domain would then be another name's, or none. It
// is taken for a number sign if what stands before it is not like a whole name of this table, it
// may count hardware, and it has at most one trait of a comment.
void refuse_comments(std::span<const TopologyLine> lines, const TopologyRows& rows) {
  Names names;
  std::set<std::u32string> shared;
  std::set<std::u32string> whole_series;
  for (const TopologyRow& row : rows) {
    whole_series.insert(series_of(row.domain));
    Cells readings = before_comments(row, line_of(row, lines));
    readings.push_back(row.domain);
    for (const std::string_view name : readings) {
      for (const std::u32string& key : skeletons_of(name)) {
        if (add_name(names, key, row) != nullptr) shared.insert(key);
      }
    }
  }
  const auto is_shared = [&](const std::u32string& key) { return shared.contains(key); };
  const bool all_end_so = std::ranges::all_of(rows, ends_in_number_sign, &TopologyRow::domain);
  for (const TopologyRow& row : rows) {
    const TopologyLine& line = line_of(row, lines);
    for (const std::string_view stem : before_comments(row, line)) {
      if (std::ranges::none_of(skeletons_of(stem), is_shared) && !is_placeholder(stem)) continue;
      const bool is_whole = whole_series.contains(series_of(stem)) ||
                            whole_series.contains(series_of(without_zero_decimals(stem)));
      if (!is_whole && may_count_hardware(row.domain, stem) &&
          comment_traits(row.domain, stem, all_end_so) < 2) {
        continue;
      }
      line.refuse(kSignOrComment);
    }
  }
}

// As in "A1", "B" or "12-3".
bool is_short_label(std::string_view word) {
  const auto is_allowed = [](char c) { return absl::ascii_isalnum(c) || c == '-' || c == '.'; };
  return !word.empty() && std::ranges::all_of(word, is_allowed) &&
         std::ranges::count_if(word, absl::ascii_isalpha) <= (is_numbered(word) ? 2 : 1);
}

// The text after the # that follows a row's domain, up to any further comment.
std::string_view text_after_sign(const TopologyRow& row, const TopologyLine& line) {
  const bool follows_domain = !line.cells.empty() || trim_blanks(line.text).ends_with(row.domain);
  if (line.comment.empty() || !follows_domain) return {};
  const std::string_view text = std::string_view(line.comment).substr(1);
  const std::string_view first = text.substr(0, text.find("# "));
  return first.substr(0, first.find_last_not_of(kBlanks) + 1);
}

// `rows` have the same name before their #. It is a number sign if that name ends in a word such as
// "rack", and each row has a short label right after it.
void restore_number_signs_of(std::span<const TopologyLine> lines,
                             std::span<TopologyRow* const> rows) {
  const auto end_of = [&](const TopologyRow* row) {
    return text_after_sign(*row, line_of(*row, lines));
  };
  const bool follows_title = is_domain_title(last_word(rows.front()->domain));
  if (follows_title && std::ranges::all_of(rows, is_short_label, end_of)) {
    for (TopologyRow* row : rows) {
      const std::string end = fmt::format("#{}", end_of(row));
      const bool is_joined = line_of(*row, lines).text.find(row->domain + " ") == std::string::npos;
      row->domain += is_joined ? end : " " + end;
    }
    return;
  }
  std::set<std::string_view> ends;
  for (const TopologyRow* row : rows) ends.insert(end_of(row));
  if (ends.size() == 1 || (ends.contains("") && !follows_title)) return;
  for (const TopologyRow* row : rows) {
    const TopologyLine& line = line_of(*row, lines);
    const std::string_view end = end_of(row);
    const bool follows_blank = end.find_first_not_of(kBlanks) != 0;
    const bool may_be_name = follows_blank
                                 ? follows_title && is_short_label(trim_blanks(end))
                                 : follows_title || !line.cells.empty() || is_short_label(end);
    if (may_be_name) line.refuse(kSignOrComment);
  }
}

// A word for "as above", in any language, has no number. It continues the hosts of several
// numbered domains, each of which is written just once.
void refuse_dittos(std::span<const TopologyLine> lines, const TopologyRows& rows) {
  std::map<std::string, size_t> uses;
  for (const TopologyRow& row : rows) ++uses[spelling_of(row.domain)];
  std::set<std::string> suspects;
  for (size_t i = 1; i < rows.size(); ++i) {
    const TopologyRow& above = rows[i - 1];
    const TopologyRow& row = rows[i];
    if (is_numbered(row.domain) || !is_numbered(above.domain) ||
        uses[spelling_of(above.domain)] > 1 || !are_alike(row.hosts, above.hosts) ||
        suspects.insert(spelling_of(row.domain)).second) {
      continue;
    }
    line_of(row, lines)
        .refuse(
            "may have a word for \"as above\" as its domain; write the domain out, or if the word "
            "is "
            "its name, put its rows together");
  }
}

}  // namespace

std::string spelling_of(std::string_view domain) {
  return lower_case(fmt::format("{}", fmt::join(filled_fields_of(domain, kBlanks), " ")));
}

bool is_placeholder(std::string_view domain) {
  if (skeleton_of(domain).empty() || is_spreadsheet_error(domain)) return true;
  if (domain == "DO") return false;  // Racks are lettered so, and "ditto" is not shortened so.
  std::string word = lower_case(domain);
  std::erase_if(word, [](unsigned char c) { return c == ' ' || absl::ascii_ispunct(c); });
  const auto negates = [&](std::string_view prefix) {
    return word.starts_with(prefix) && is_among(word.substr(prefix.size()), kNegated);
  };
  return is_among(word, kPlaceholders) || negates("un") || negates("not");
}

void restore_number_signs(std::span<const TopologyLine> lines, TopologyRows& rows) {
  std::map<std::string, std::vector<TopologyRow*>> by_name;
  for (TopologyRow& row : rows) by_name[spelling_of(row.domain)].push_back(&row);
  by_name.erase("");
  for (const auto& [name, alike] : by_name) restore_number_signs_of(lines, alike);
}

void refuse_split_domains(std::span<const TopologyLine> lines, const TopologyRows& rows) {
  TopologyRows named = rows;
  std::erase_if(named, [](const TopologyRow& row) { return row.domain.empty(); });
  refuse_comments(lines, named);
  refuse_two_spellings(named);
  refuse_dittos(lines, named);
}

}  // namespace holdfast::core
