#pragma once

#include <variant>

#include "wire/view_image.h"

namespace holdfast::core {

struct Heartbeat {
  HOLDFAST_FIELDS()
};

using MembershipMessage = std::variant<Heartbeat>;

}  // namespace holdfast::core
