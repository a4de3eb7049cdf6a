#pragma once

#include "protocol/membership/view/view.h"
#include "wire/membership_messages.h"

namespace holdfast::core {

// Weighs complaints about bad paths, and adds to `change` the suspension of as few nodes as ends
// them all. Cables and ports fail for a whole node, so all its ranks go.
//
// Returns the complaints that must be borne, because the job cannot do without either end.
std::vector<Complaint> settle_disputes(const std::vector<Complaint>& complaints, const View& view,
                                       Change& change);
bool must_be_borne(const Complaint& complaint, const View& view);

}  // namespace holdfast::core
