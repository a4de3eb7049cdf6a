#pragma once

#include <filesystem>
#include <optional>

#include "client/config/launcher.h"
#include "wire/saving.h"

namespace holdfast::core {

// The `holdfast launch` or `holdfast run` that started this process of `job`, if one did. A wrapper
// may hide `launch`'s variables, so `launch` also leaves a mark in `directory` while it runs.
std::optional<StoreOwner> find_store_owner(const Environment& environment, const BatchJob& job,
                                           const std::filesystem::path& directory);

// Whether the store that saved it met in `directory`. Only one that saves itself records that.
bool was_saved_from(const std::filesystem::path& snapshot, const std::filesystem::path& directory);

}  // namespace holdfast::core
