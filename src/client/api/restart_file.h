// A model's own restart files, on their way into a checkpoint and out of one.
#pragma once

#include <string>

#include "client/recipes/checkpoint_fields.h"

namespace holdfast::core {

// Adds the file's bytes as a field. Throws if the file changes while it is read.
void pack_restart_file(FieldPacker& fields, std::string name, const std::string& path);
// The path has its old contents or all the new ones, whenever the process dies.
void replace_restart_file(const std::string& path, std::string_view bytes);

}  // namespace holdfast::core
