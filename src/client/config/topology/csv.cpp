#include "client/config/topology/csv.h"

#include <algorithm>

namespace holdfast::core {

std::optional<CsvRecord> first_csv_record(std::string_view text, char separator) {
  const auto at = [&](size_t place) { return place < text.size() ? text[place] : '\n'; };
  const auto ends_cell = [&](size_t place) { return at(place) == separator || at(place) == '\n'; };
  const auto after_spaces = [&](size_t place) {
    return std::min(text.find_first_not_of(' ', place), text.size());
  };
  CsvRecord record;
  for (size_t place = 0;; ++place) {
    place = after_spaces(place);
    CsvCell& cell = record.cells.emplace_back();
    cell.is_quoted = at(place) == '"';
    while (cell.is_quoted && at(place) == '"') {
      const size_t end = text.find('"', place + 1);
      if (end == text.npos) return std::nullopt;
      cell.text += text.substr(place + 1, end - place - 1);
      place = end + 1;
      if (at(place) == '"') cell.text += '"';
    }
    while (!cell.is_quoted && !ends_cell(place)) cell.text += text[place++];
    place = after_spaces(place);
    if (!ends_cell(place)) return std::nullopt;
    if (at(place) == separator) continue;
    record.source = text.substr(0, place);
    return record;
  }
}

}  // namespace holdfast::core
