#pragma once

#include "client/config/sources.h"
#include "holdfast/holdfast.h"
#include "wire/view_image.h"

namespace holdfast::core {

// Where this rank runs. `launcher` may be null. Throws std::invalid_argument.
Site read_site(const holdfast_options& options, const Sources& sources, const Launcher* launcher);

}  // namespace holdfast::core
