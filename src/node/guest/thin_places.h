#pragma once

#include "wire/numbering.h"

// A storer keeps sockets for the thin ranks of its node, which neither guests nor links may take.
namespace holdfast::core {

// Enough for all of them if its limit on descriptors allows, as its mates may fail.
size_t places_for_thin_ranks(const Numbering& numbering, Rank storer);
// Throws StartError unless the places suffice for the storer's share after the loss of one mate.
void check_thin_ranks_fit(const Numbering& numbering, Rank storer);

}  // namespace holdfast::core
