// Whether the names in a table's column of domains are each a domain of their own. One chassis that
// is taken for two could hold every copy of a key.
#pragma once

#include <span>
#include <string>
#include <string_view>

#include "client/config/topology/rows.h"

namespace holdfast::core {

// The same for the names of one domain: in lower case, and with each run of blanks as one space.
std::string spelling_of(std::string_view domain);

// A word or mark that stands where a domain is missing.
bool is_placeholder(std::string_view domain);

// Gives names such as "Rack #A1" back their ends, which were cut off as comments. Refuses a table
// in which such ends may be either, if that changes which hosts share a domain.
void restore_number_signs(std::span<const TopologyLine> lines, TopologyRows& rows);

// Refuses a table in which two names may mean one domain.
void refuse_split_domains(std::span<const TopologyLine> lines, const TopologyRows& rows);

}  // namespace holdfast::core
