#pragma once

#include <filesystem>

#include "guest/attach.h"
#include "membership/view/view.h"
#include "wire/codec.h"

namespace holdfast::tools {

// The view in an outcome of Op::kView, or null.
inline core::ViewPtr view_in(const core::Outcome& outcome) {
  auto image = core::decode_value<core::ViewImage>(outcome.value);
  return image ? core::View::from_image(*std::move(image)) : nullptr;
}

// The view of some rank of the job in `directory`. Null if none answers within a second.
inline core::ViewPtr view_of_job(const std::filesystem::path& directory) {
  try {
    const auto store = core::attach({.dir = directory, .timeout = std::chrono::seconds(1)});
    return tools::view_in(store->run({.op = core::Op::kView}));
  } catch (const core::StartError&) {
    return nullptr;
  }
}

}  // namespace holdfast::tools
