#pragma once

#include "command/batch/scheduler.h"

// The commands that start processes on other hosts. Nobody knows how many shells or parsers lie on
// the way, so they carry none of the user's text: only this program's path, and a ticket.
namespace holdfast::tools {

// What a process is to do. The rest is in the orders on its board.
struct Ticket {
  enum class Job : uint8_t { kAgent, kMemberProcess, kHandOn, kRemoteShell, kLast = kRemoteShell };

  Job job = Job::kAgent;
  std::string board;
  std::string host;  // Of an agent, or of the launcher of a member's process.
  uint32_t member = 0;
  uint32_t attempt = 0;
  std::vector<std::pair<std::string, std::string>> variables;  // The member's.
  uint64_t start = 0;  // Tells one start of a member from all others.
  HOLDFAST_FIELDS(job, board, host, member, attempt, variables, start)
};

// An argument of `holdfast launch`, in letters that mean nothing to a shell.
std::string as_option(const Ticket& ticket);
Ticket read_ticket(const std::string& text);  // That option's value. Throws std::invalid_argument.

// Replaces each of the placeholders in each word. `command` follows, or stands for {command} as one
// word that a shell takes apart again.
std::vector<std::string> fill_in(const std::vector<std::string>& pattern, Variables placeholders,
                                 const std::vector<std::string>& command = {});

// Whether it can stand for itself in any command, list or path.
bool is_plain_name(std::string_view name);

}  // namespace holdfast::tools
