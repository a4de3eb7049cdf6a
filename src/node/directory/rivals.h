#pragma once

#include <vector>

#include "node/directory/directory.h"

// A path is no identity. If a directory is emptied under a job that is paused, a job on other hosts
// cannot tell it from a new one, and takes it. Once the first notices, each of the two keeps its
// record in a folder of its own there too, which serves as its directory.
namespace holdfast::core {

Directory rival_folder(const Directory& directory, LaunchId launch);
bool has_rival_folders(const Directory& directory);
void remove_rival_folders(const Directory& directory);  // A failure is ignored.

// The folders of the jobs that may run beside the one on record, which takes seconds to tell if
// they are silent. Throws StartError.
std::vector<Directory> rivals_in(const Directory& directory);

// For an error. It names the way to each job.
std::string describe_rivals(const Directory& directory, const std::vector<Directory>& rivals);
void refuse_rivals(const Directory& directory);  // Throws StartError if there are any.

}  // namespace holdfast::core
