#pragma once

#include <vector>

#include "base/prefix_limit.h"
#include "client/config/setting.h"

namespace holdfast::core {

// From a list such as "diag/=10%,tmp/=64MiB". They are sorted by prefix.
std::vector<PrefixLimit> prefix_limits_in(const Setting& setting);

}  // namespace holdfast::core
