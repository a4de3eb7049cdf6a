// Which cells of a table's row are its hosts and its domain. A row that reads two ways is refused,
// as a column of slots that is taken for the chassis puts every copy of a key in one chassis.
#pragma once

#include <optional>
#include <string_view>
#include <vector>

#include "client/config/topology/text.h"

namespace holdfast::core {

using Cells = std::vector<std::string_view>;

inline constexpr std::string_view kBlanks = " \t";

// Parts of a line. Either may be empty.
struct HostsAndDomain {
  std::string_view hosts;
  std::string_view domain;

  bool operator==(const HostsAndDomain&) const = default;
};

struct CsvShape {
  char separator = ',';
  size_t width = 0;
  size_t hosts = 0;  // The places of the two columns that matter.
  size_t domain = 0;

  bool operator==(const CsvShape&) const = default;
};

// Whether the comma joins hosts, as in "n1,n2 c1", and so does not separate columns.
bool joins_hosts(const TopologyLine& line);

// One of ; | tab and comma, or else kBlanks.
std::string_view separator_of(std::string_view text);

bool is_domain_title(std::string_view title);

// For a table with no header, which has the hosts and then the domain.
HostsAndDomain bare_entry(const TopologyLine& line, std::string_view separator);

// It refers to the header's line, which must outlive it.
class Header {
 public:
  // Empty unless the line has a title for the hosts and one for the domain.
  static std::optional<Header> of(const TopologyLine& line);

  [[nodiscard]] HostsAndDomain entry_of(const TopologyLine& row) const;
  [[nodiscard]] std::optional<CsvShape> shape() const;  // Nothing if blanks separate the titles.

 private:
  // The titles by one way to split the header, and the places of the two that matter.
  struct Columns {
    Cells titles;
    size_t hosts = 0;
    size_t domain = 0;

    [[nodiscard]] HostsAndDomain pick(Cells cells) const;
  };

  Header(const TopologyLine& line, std::string_view separator, Columns all, Columns filled);
  static std::optional<Columns> columns_of(Cells titles);

  [[nodiscard]] HostsAndDomain between_blanks(const TopologyLine& row) const;
  [[nodiscard]] HostsAndDomain between_tabs(const TopologyLine& row) const;
  void refuse_single_blanks(const TopologyLine& row, const Cells& cells) const;
  void refuse_shifted_cells(const TopologyLine& row, const Cells& cells) const;

  const TopologyLine* line_;
  std::string_view separator_;
  Columns all_;     // With the empty titles between repeated separators.
  Columns filled_;  // Without them.
};

}  // namespace holdfast::core
