#pragma once

#include <filesystem>
#include <string>

#include "directory/directory.h"

// Whether a job that has ended is saved. A command exits with 0 only on this proof.
namespace holdfast::tools {

// Empty if `record` proves that job's last snapshot whole, or that it owed none. The record may be
// that of a later job in the same directory.
std::string why_unsaved(const core::JobRecord& record, const core::Secret& job);

// Waits a moment for the record of a job that has just stopped answering, and judges by that.
// Failing that, it goes by `last_view`.
std::string why_unsaved(const std::filesystem::path& directory, const core::View& last_view);

}  // namespace holdfast::tools
