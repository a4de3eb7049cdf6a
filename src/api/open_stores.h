#pragma once

#include <memory>
#include <vector>

#include "config/options.h"

namespace holdfast::core {

class Session;

void note_opened(const std::shared_ptr<Session>& session);

// The stores that this process has open or attached, also those of the parent that forked it.
std::vector<OpenStore> open_stores();

}  // namespace holdfast::core
