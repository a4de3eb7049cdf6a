#pragma once

#include <string>

#include "holdfast/holdfast.h"

// Lets another process open a store just as this one does, whatever its program or wrapper has set.
namespace holdfast::core {

// The working directory, the variables and the options, as one text. It holds no secret.
std::string settings_to_carry(const holdfast_options& options);

// Makes those this process's own. Start no thread before it.
void adopt_settings(const std::string& carried);

}  // namespace holdfast::core
