#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "testing/sim/network/model.h"
#include "wire/message.h"

namespace holdfast::sim {

// Messages as text, derived from their field lists. Fields that are zero or empty are left out,
// a member is written rank.incarnation, and a version generation:sequence.
std::string describe(const Message& message);
std::string describe(const Call& call);
std::string describe(const Outcome& outcome);
std::string describe(const Members& members);
std::string describe(const RangeState& range);  // Its holders, fillers and reserves.
std::string describe(Member member);
std::string describe(Epoch epoch);  // With a prime for each era.

// The name of the message's type, such as "Append" or "Heartbeat".
std::string_view kind_of(const Message& message);
// Every such name.
const std::vector<std::string_view>& message_kinds();

}  // namespace holdfast::sim
