#pragma once

#include "client/recipes/array_shape.h"
#include "client/recipes/client.h"

namespace holdfast::core {

// Stores a large array's chunks, and then commits the head that names them. If it runs out of time,
// the upload stays open, and this client's next put of the key sends only the chunks that are
// missing or differ. With `expected` it replaces only that version, and otherwise throws kConflict.
Version put_in_chunks(Client& client, const std::string& key, const ArrayShape& shape,
                      std::string_view elements, std::optional<Version> expected = {});

// Frees the chunks that this client's failed puts of the key have left for a repeat.
void end_unfinished_puts(Client& client, const std::string& key);

}  // namespace holdfast::core
