#pragma once

#include <map>
#include <set>

#include "tools/batch/dispatch.h"

namespace holdfast::tools {

// Those whose waits lead back to themselves, and to nobody who works or waits for anything else.
// A key is expected from the only member that has written its family. See
// journal/watched-members.md.
std::set<uint32_t> members_waiting_in_circle(const std::map<uint32_t, MemberNews>& news,
                                             const std::map<uint32_t, core::KeyFamilies>& written);

}  // namespace holdfast::tools
