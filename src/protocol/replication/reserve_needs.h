#pragma once

#include "protocol/replication/replica.h"
#include "protocol/replication/services.h"

namespace holdfast::core {

// A filler gets no rows until its range serves, and that may need a restart which is itself waiting
// to hear whether a block needs the old process. So the filler passes the question to the reserves
// that have the older heads, and the last of those answers it.
void ask_reserves(const Services& services, NeedQuery query, NeedRelay relay);
void answer_as_reserve(const Services& services, const Replica& replica, const NeedQuery& query,
                       NeedRelay relay);

}  // namespace holdfast::core
