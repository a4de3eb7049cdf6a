#pragma once

#include <memory>
#include <vector>

#include "config/options.h"

namespace holdfast::core {

class Session;

void note_attached(const std::shared_ptr<Session>& guest);

// The stores that this process has opened, and the job's if it is attached to it.
std::vector<OpenStore> open_stores();

}  // namespace holdfast::core
