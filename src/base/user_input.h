#pragma once

#include <optional>
#include <string>
#include <string_view>

#include "base/types.h"

namespace holdfast::core {

// A user's text in quotes, with control characters escaped.
std::string in_quotes(std::string_view text);

// A user's timeout, cut to ten years. Nothing if it is negative or not a number.
std::optional<Duration> duration_of(double seconds);

}  // namespace holdfast::core
