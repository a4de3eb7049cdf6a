#pragma once

#include <filesystem>
#include <string>

#include "node/directory/directory.h"

// Whether a job that has ended is saved. A command exits with 0 only on this proof.
namespace holdfast::tools {

// Empty if `record` proves that job's last snapshot whole, or that it owed none. The record may be
// that of a later job in the same directory.
std::string why_unsaved(const core::JobRecord& record, const core::Secret& job);

// Whether the record says, within a moment, that the job of this view has finished.
bool is_end_recorded(const std::filesystem::path& directory, const core::View& view);

// Whether no rank's port accepts a connection, and most refuse it. A paused rank's still accepts,
// and one that is cut off does neither. A firewall can forge this, so no data may depend on it.
bool are_ports_closed(const core::View& view);

// Waits a moment for the record of a job that has just stopped answering, and judges by that.
// Failing that, it goes by `last_view`.
std::string why_unsaved(const std::filesystem::path& directory, const core::View& last_view);

}  // namespace holdfast::tools
