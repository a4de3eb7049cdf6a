#include "command/batch/hosts/flux_queue.h"

#include <absl/strings/str_split.h>

#include "command/batch/hosts/commands.h"

namespace holdfast::tools {
namespace {

// Its command is in there, in JSON, and no letter of a ticket needs an escape.
std::optional<Ticket> ticket_in_jobspec(const std::string& jobspec) {
  constexpr std::string_view kOption = "\"--ticket=";
  const size_t found = jobspec.find(kOption);
  if (found == std::string::npos) return std::nullopt;
  const size_t start = found + kOption.size();
  try {
    return read_ticket(jobspec.substr(start, jobspec.find('"', start) - start));
  } catch (const std::invalid_argument&) {
    return std::nullopt;  // The job is another program's.
  }
}

}  // namespace

void cancel_queued_starts(const std::string& flux, const Noticeboard& board, uint32_t member) {
  const auto ask = [&](std::vector<std::string> words) {
    words.insert(words.begin(), flux);
    return Errand(Launch{std::move(words)}).await().value_or("");
  };
  const std::vector<std::string> ids = absl::StrSplit(
      ask({"jobs", "--filter=pending", "--no-header", "--count=0", "--format={id.dec}"}), '\n',
      absl::SkipWhitespace());
  for (const std::string& id : ids) {
    const std::optional<Ticket> ticket = ticket_in_jobspec(ask({"job", "info", id, "jobspec"}));
    if (ticket && ticket->job == Ticket::Job::kMemberProcess && ticket->board == board.path() &&
        ticket->member == member) {
      ask({"cancel", id});
    }
  }
}

}  // namespace holdfast::tools
