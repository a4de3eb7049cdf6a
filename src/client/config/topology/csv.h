#pragma once

#include <optional>
#include <string>
#include <string_view>
#include <vector>

namespace holdfast::core {

struct CsvCell {
  std::string text;
  bool is_quoted = false;
};

struct CsvRecord {
  std::vector<CsvCell> cells;
  std::string_view source;  // Without its last line break.
};

// The first record of `text`, by RFC 4180 but with "\n" for a line break. Spaces may stand around a
// quoted cell. Nothing if a quoted cell has no end, or other text follows it.
std::optional<CsvRecord> first_csv_record(std::string_view text, char separator);

}  // namespace holdfast::core
