#pragma once

#include <chrono>
#include <nlohmann/json.hpp>
#include <string>
#include <string_view>

#include "client/policy/health.h"
#include "command/cli/command.h"
#include "node/runtime/endpoint.h"
#include "protocol/membership/view/view.h"
#include "wire/codec.h"

// What the commands that attach to a running job share.
namespace holdfast::cli {

using Json = nlohmann::ordered_json;

struct GuestOptions {
  std::string dir;
  bool json = false;
  std::string snapshot;  // If it is not empty, this is read in place of the job.

  // Adds --dir, which defaults to HOLDFAST_DIR, and --json.
  void declare(CLI::App& app);
  void declare_with_snapshot(CLI::App& app);  // Also --snapshot.
};

// A key on the command line, which cannot carry every byte as it is.
struct KeyArgument {
  std::string text;
  bool base64 = false;

  void declare(CLI::App& app, const char* name, const char* help);
  [[nodiscard]] std::string bytes() const;
};

// The value of the call's outcome. Throws unless it is OK.
core::Value ask(core::Endpoint& job, core::Call call);

template <class Answer>
Answer ask_for(core::Endpoint& job, core::Call call) {
  auto answer = core::decode_value<Answer>(ask(job, std::move(call)));
  if (!answer) throw std::runtime_error("the job's answer is malformed; use its own holdfast");
  return std::move(*answer);
}

struct NoRankAnswers : std::runtime_error {
  using std::runtime_error::runtime_error;
};

// Pass the last view, if any, to save working out the layout again.
core::ViewPtr fetch_view(core::Endpoint& job, const core::ViewPtr& last = nullptr);
// How long to wait before fetching the view again. A large job's view costs more to send.
inline std::chrono::microseconds poll_pause(const core::View& view) {
  return std::chrono::milliseconds(100) + view.layout().size() * std::chrono::microseconds(100);
}

using core::set_bytes;
// One line of ASCII.
void print_json(const Json& object);

}  // namespace holdfast::cli
