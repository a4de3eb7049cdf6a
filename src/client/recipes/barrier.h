#pragma once

#include "client/recipes/client.h"

namespace holdfast::core {

// Waits until every rank has arrived or has stopped working, and returns those that arrived, sorted
// and the same for all. Returns nothing at the deadline; this rank has then still arrived.
std::optional<std::vector<Rank>> barrier(Client& client, const std::string& name, Time deadline);

// The same for the library's own barriers, whose names are hidden. Only ranks may call it.
std::optional<std::vector<Rank>> pass_barrier(Client& client, const std::string& name,
                                              Time deadline);
// Whether this rank was among those that arrived. Nothing unless the barrier has opened.
std::optional<bool> was_at_barrier(Client& client, const std::string& name);

}  // namespace holdfast::core
