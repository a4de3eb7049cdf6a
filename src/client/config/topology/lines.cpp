#include "client/config/topology/lines.h"

#include <absl/strings/ascii.h>

#include <algorithm>

#include "client/config/topology/columns.h"
#include "client/config/topology/csv.h"

namespace holdfast::core {
namespace {

// Whether a person has joined cells, as in n[1,2] or 'Row 2, left'.
bool has_joined_cells(const CsvRecord& record, std::span<const std::string> cells) {
  std::string closers;
  for (size_t column = 0; column < cells.size(); ++column) {
    const std::string& cell = cells[column];
    if (cell.empty() || record.cells[column].is_quoted) continue;
    if (closers.find(cell.back()) != closers.npos) return true;
    if (closers.find(']') != closers.npos && cell.find(']') < cell.find('[')) return true;
    if (cell.find_first_of("'\"") == 0 && !cell.ends_with(cell.front())) closers += cell.front();
    if (std::ranges::count(cell, '[') > std::ranges::count(cell, ']')) closers += ']';
  }
  return false;
}

class LineReader {
 public:
  explicit LineReader(std::string_view text) : text_(text) {}

  std::vector<TopologyLine> read() {
    while (!text_.empty()) {
      if (!take_row() && !take_header()) take_typed_line();
    }
    settle_marked_rows();
    return std::move(lines_);
  }

 private:
  // A row that starts with a #, and so may be commented out.
  struct MarkedRow {
    TopologyLine line;
    bool starts_with_domain = false;
  };

  [[nodiscard]] std::string_view first_line() const { return text_.substr(0, text_.find('\n')); }
  [[nodiscard]] std::string_view text_after(std::string_view source) const {
    return text_.substr(std::min(source.size() + 1, text_.size()));
  }
  void skip(std::string_view source) {
    number_ += std::ranges::count(source, '\n') + 1;
    text_ = text_after(source);
  }

  [[nodiscard]] TopologyLine line_of(const CsvRecord& record, char separator) const {
    TopologyLine line{.number = number_, .text = plain_text(record.source), .separator = separator};
    for (const CsvCell& cell : record.cells) {
      std::string text = plain_text(cell.text);
      std::ranges::replace(text, '\n', ' ');
      line.cells.emplace_back(trim_blanks(text));
    }
    return line;
  }

  void add(TopologyLine line) {
    if (line.text.find_first_not_of(" \t,;|\"-+:") == std::string::npos) return;
    if (const std::optional<Header> header = Header::of(line)) {
      shape_ = header->shape();
    } else if (shape_ && !line.text.starts_with('#')) {
      has_unmarked_rows_ = true;
    }
    lines_.push_back(std::move(line));
  }

  void take_typed_line() {
    TopologyLine line{number_};
    for (bool continues = true; continues && !text_.empty(); skip(first_line())) {
      const std::string whole = plain_text(first_line());
      std::string_view part = without_comment(whole);
      line.comment = whole.substr(part.size());
      continues = trim_blanks(part).ends_with('\\');
      if (continues) part = part.substr(0, part.rfind('\\'));
      line.text += line.text.ends_with(',') ? trim_blanks(part) : part;
    }
    add(std::move(line));
  }

  // A header is read as a record only if that has the width of the row below it, and its line as
  // typed does not. So "Serial #" is a title, while a comment after the titles stays one.
  bool take_header() {
    const TopologyLine typed{number_, std::string(without_comment(plain_text(first_line())))};
    const std::optional<Header> as_typed = Header::of(typed);
    for (const char separator : {';', '|', '\t', ','}) {
      const std::optional<CsvRecord> record = first_csv_record(text_, separator);
      if (!record || record->cells.size() < 2) continue;
      const TopologyLine line = line_of(*record, separator);
      const std::optional<Header> header = Header::of(line);
      if (!header) continue;
      const bool spans_lines = record->source.size() > first_line().size();
      if (as_typed && as_typed->shape() == header->shape() && !spans_lines) return false;
      const auto below = first_csv_record(text_after(record->source), separator);
      if (!below || below->cells.size() != line.cells.size()) continue;
      const bool is_comment = trim_blanks(typed.text).empty() && line.cells[0] != "#" &&
                              (shape_ || joins_hosts(line_of(*below, separator)));
      if (is_comment) continue;
      add(line);
      skip(record->source);
      return true;
    }
    return false;
  }

  [[nodiscard]] bool fits_header(const CsvRecord& record, const TopologyLine& line) const {
    const bool spans_lines = record.source.size() > first_line().size();
    const size_t least = spans_lines ? std::max(shape_->hosts, shape_->domain) + 1 : shape_->width;
    if (line.cells.size() < least || has_joined_cells(record, line.cells)) return false;
    for (size_t column = 0; column < line.cells.size(); ++column) {
      const std::string& text = line.cells[column];
      const CsvCell& cell = record.cells[column];
      if (column >= shape_->width && !text.empty()) return false;
      // Two ditto marks in a column look like the ends of a cell that holds the next row.
      const bool is_after_ditto = cell.text.starts_with('\n') || text.starts_with(line.separator);
      if (spans_lines && is_after_ditto && text.ends_with(line.separator)) return false;
      if (cell.is_quoted || is_spreadsheet_error(text)) continue;
      if (column == shape_->hosts && text.find('#') != text.npos) return false;
      if ((column == shape_->hosts || column == shape_->domain) && text.ends_with('\\'))
        return false;
      if (column == 0 && (text.starts_with("# ") || text == "#")) return false;
    }
    return true;
  }

  bool take_row() {
    const auto record = shape_ ? first_csv_record(text_, shape_->separator) : std::nullopt;
    if (!record) return false;
    TopologyLine line = line_of(*record, shape_->separator);
    if (!fits_header(*record, line)) return false;
    const auto is_bare = [&](size_t column) {
      return !record->cells[column].is_quoted && !is_spreadsheet_error(line.cells[column]);
    };
    // A comment before the hosts would leave no row.
    if (std::string& domain = line.cells[shape_->domain];
        is_bare(shape_->domain) && shape_->domain > shape_->hosts) {
      line.comment = domain.substr(without_comment(domain).size());
      domain.resize(domain.size() - line.comment.size());
      if (domain.empty() && line.comment.find_first_of("0123456789") == 1)
        domain.swap(line.comment);
    }
    for (const size_t column : {shape_->hosts, shape_->domain}) {
      if (is_bare(column)) line.cells[column] = std::string(fields_of(line.cells[column], "")[0]);
    }
    if (!is_bare(0) || !line.cells[0].starts_with('#') || line.text.starts_with('\'')) {
      const std::string& hosts = line.cells[shape_->hosts];
      line.is_surely_row = is_numbered(hosts) && absl::ascii_isalpha(hosts[0]) &&
                           !line.cells[shape_->domain].empty();
      add(std::move(line));
    } else if (!Header::of(line)) {
      marked_rows_.push_back({std::move(line), shape_->domain == 0});
    }
    skip(record->source);
    return true;
  }

  // They are rows if the table has no others, as with a first column of asset tags.
  void settle_marked_rows() {
    for (MarkedRow& row : marked_rows_) {
      if (!has_unmarked_rows_) {
        lines_.push_back(std::move(row.line));
      } else if (!row.starts_with_domain) {
        row.line.refuse(
            "may be a row or a comment; quote its first cell if it is a row, and otherwise put a "
            "blank after the #");
      }
    }
    std::ranges::sort(lines_, {}, &TopologyLine::number);
  }

  std::string_view text_;
  size_t number_ = 1;
  std::optional<CsvShape> shape_;  // Of the last header, unless blanks separate its titles.
  std::vector<TopologyLine> lines_;
  std::vector<MarkedRow> marked_rows_;
  bool has_unmarked_rows_ = false;
};

}  // namespace

std::vector<TopologyLine> topology_lines(std::string_view text) { return LineReader(text).read(); }

}  // namespace holdfast::core
