#pragma once

#include "protocol/membership/view/view.h"
#include "wire/membership_messages.h"

// Sets of requests to the council, as origins, relays and seats keep them.
namespace holdfast::core {

// Whether `view` has granted the join or rules it out.
bool is_settled(const Join& join, const View& view);
bool is_granted(const Drain& drain, const View& view);

bool is_empty(const Requests& requests);
// Adds what fits within a bound. Origins repeat whatever is dropped.
void merge(Requests& into, Requests&& from, const Layout& layout);
// Drops duplicates, and whatever `view` has granted or made stale. No request may come from a
// later view.
void prune(Requests& requests, const View& view);

// Whether a range's calls are stalled until this promotion is decided.
bool is_urgent(const Promotion& promotion, const View& view);
// Whether calls may be stalled until one of the requests is granted.
bool is_urgent(const Requests& requests, const View& view);

// False if they only add that suspended ranks are dead.
bool suspends_anyone(const Requests& requests, const View& view);
// How long after the last view these requests may have a view of their own. Every view costs every
// rank some work, so the less they are waited for and the larger the job, the longer.
Duration view_spacing(const Requests& requests, const View& view);

// How long an origin waits before it repeats urgent requests, and the longest such wait.
Duration repeat_after(uint32_t attempts, Duration slack);
inline Duration slowest_repeat(Duration slack) { return repeat_after(UINT32_MAX, slack); }

// Whether these and the suspensions since view `recent` name several nodes of a domain but not all,
// so that more accusations are likely on their way.
bool covers_part_of_a_domain(const std::vector<Accusation>& accusations, const View& view,
                             Epoch recent);

// The next change to propose, from pruned requests.
Change change_for(const Requests& requests, const View& view);

}  // namespace holdfast::core
