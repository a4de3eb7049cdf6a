#pragma once

#include <string>
#include <string_view>
#include <vector>

namespace holdfast::core {

inline constexpr size_t kMaxHosts = 1'000'000;

// The names in a Slurm host list such as "nid[001-064,070],r[1-2]n[1-8],login", in order. Throws
// std::invalid_argument if it is malformed or has more than `limit` names.
std::vector<std::string> expand_hosts(std::string_view list, size_t limit = kMaxHosts);

}  // namespace holdfast::core
