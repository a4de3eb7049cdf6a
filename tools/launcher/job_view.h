#pragma once

#include <filesystem>

#include "guest/attach.h"
#include "membership/view/view.h"
#include "wire/codec.h"

namespace holdfast::tools {

// The view of some rank of the job in `directory`. Null if none answers within a second.
inline core::ViewPtr view_of_job(const std::filesystem::path& directory) {
  try {
    const auto store = core::attach({.dir = directory, .timeout = std::chrono::seconds(1)});
    auto image = core::decode_value<core::ViewImage>(store->run({.op = core::Op::kView}).value);
    return image ? core::View::from_image(*std::move(image)) : nullptr;
  } catch (const core::StartError&) {
    return nullptr;
  }
}

}  // namespace holdfast::tools
