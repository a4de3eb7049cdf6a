#include "command/cli/guest.h"

#include <absl/strings/escaping.h>
#include <fmt/format.h>

#include "client/api/failure.h"
#include "client/api/translate.h"

namespace holdfast::cli {

void GuestOptions::declare(CLI::App& app) {
  app.add_option("--dir", dir, "The job's directory")->envname("HOLDFAST_DIR");
  app.callback([this] {
    if (!dir.empty() || !snapshot.empty()) return;
    throw std::invalid_argument("name the job with --dir or HOLDFAST_DIR");
  });
  app.add_flag("--json", json, "Report as JSON");
}

void GuestOptions::declare_with_snapshot(CLI::App& app) {
  declare(app);
  app.add_option("--snapshot", snapshot, "Read this snapshot, or the newest in it, and no job")
      ->check([](const std::string& path) { return path.empty() ? "the path is empty" : ""; });
}

void KeyArgument::declare(CLI::App& app, const char* name, const char* help) {
  app.add_option(name, text, help)->required(std::string_view(name) == "key");
  app.add_flag("--base64", base64, fmt::format("The {} is given in base64", name));
}

std::string KeyArgument::bytes() const {
  std::string bytes = text;
  if (base64 && !absl::Base64Unescape(text, &bytes)) {
    throw std::invalid_argument(core::in_quotes(text) + " is not base64");
  }
  return bytes;
}

core::Value ask(core::Endpoint& job, core::Call call) {
  core::Outcome outcome = job.run(std::move(call));
  if (outcome.is_lost) throw core::Failure(HOLDFAST_LOST);
  if (outcome.status != core::Status::kOk) throw core::Failure(core::translate(outcome.status));
  return std::move(outcome.value);
}

core::ViewPtr fetch_view(core::Endpoint& job, const core::ViewPtr& last) {
  try {
    return core::View::from_image(ask_for<core::ViewImage>(job, {.op = core::Op::kView}),
                                  last ? last->shared_layout() : nullptr);
  } catch (const core::Failure& failure) {
    if (failure.status != HOLDFAST_UNAVAILABLE) throw;
    throw NoRankAnswers("no rank answers; the job has ended, is paused or is cut off");
  }
}

void print_json(const Json& object) {
  fmt::print("{}\n", object.dump(-1, ' ', true, Json::error_handler_t::replace));
}

}  // namespace holdfast::cli
