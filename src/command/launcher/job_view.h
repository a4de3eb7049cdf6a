#pragma once

#include <filesystem>

#include "client/policy/reading.h"
#include "node/guest/attach.h"
#include "wire/codec.h"

namespace holdfast::tools {

// The view in an outcome of Op::kView, or null.
inline core::ViewPtr view_in(const core::Outcome& outcome) {
  auto image = core::decode_value<core::ViewImage>(outcome.value);
  return image ? core::View::from_image(*std::move(image)) : nullptr;
}

// Null if no rank of the job in `directory` answers within a second.
inline std::unique_ptr<core::Endpoint> try_to_attach(const std::filesystem::path& directory) {
  try {
    return core::attach({.dir = directory, .timeout = std::chrono::seconds(1)});
  } catch (const core::StartError&) {
    return nullptr;
  }
}

// The view of some rank of the job, or null.
inline core::ViewPtr view_of_job(core::Endpoint* store) {
  return store != nullptr ? tools::view_in(store->run({.op = core::Op::kView})) : nullptr;
}
inline core::ViewPtr view_of_job(const std::filesystem::path& directory) {
  return view_of_job(try_to_attach(directory).get());
}

}  // namespace holdfast::tools
