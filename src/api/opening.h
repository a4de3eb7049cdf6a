#pragma once

#include <memory>

#include "api/session.h"
#include "holdfast/holdfast.h"

namespace holdfast::core {

std::shared_ptr<Session> open_session(const holdfast_options& given);
std::shared_ptr<Session> attach_session(const holdfast_options& given);

}  // namespace holdfast::core
