#pragma once

#include <memory>

#include "client/api/session.h"
#include "holdfast/holdfast.h"

namespace holdfast::core {

std::shared_ptr<Session> open_session(const holdfast_options& given, bool knows_lost);
std::shared_ptr<Session> attach_session(const holdfast_options& given, bool knows_lost);

}  // namespace holdfast::core
