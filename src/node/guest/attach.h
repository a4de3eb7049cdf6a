#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <string>

#include "base/errors.h"
#include "node/directory/directory.h"
#include "node/runtime/endpoint.h"
#include "wire/numbering.h"

namespace holdfast::core {

struct ThinPlace {
  Numbering numbering;
  Rank rank;
  std::optional<JobRecord> job;  // If it is known, and then no directory is needed.
  // Asked of the job on record, or of nothing, whenever the directory is read for a job to join. It
  // may throw ThinRefused.
  std::function<bool(const std::optional<JobRecord>&)> may_join;
  // Runs under the endpoint's lock, each time that a join is put off by a restore.
  std::function<void()> on_restoring;
};

// A reason not to wait for a job any longer.
class ThinRefused : public std::runtime_error {
 public:
  using std::runtime_error::runtime_error;
};

struct GuestConfig {
  std::string dir;
  std::optional<Rank> through;                 // Use only this rank, instead of any that answers.
  Duration timeout = std::chrono::seconds(5);  // For finding the first rank.
  std::function<bool()> interrupted;           // As in RankConfig.
  std::string node;                            // If set, a rank of this node is preferred.
  bool awaits_start = false;       // Whether to wait even if no rank is starting a job yet.
  std::optional<GuestLife> life;   // If the guest is part of a member of an ensemble.
  std::optional<uint64_t> launch;  // Of the only store that it may use, likewise.
  // Whether questions about the job may move it. A tool's orders must go where its questions went.
  bool follows_job = false;
  std::string turn;  // As in StoreOwner, if a launcher has started it for the store in `dir`.
  // If it is to be a thin rank. Op::kJoin makes it one, and gives its Member, or kInvalid with the
  // reason. Op::kClose then gives a ThinEnd.
  std::optional<ThinPlace> thin;
};

// The store that answers in the directory is not that of GuestConfig::launch.
class StoreReplaced : public StartError {
 public:
  explicit StoreReplaced(const std::string& dir);
};

// Attaches to the job in config.dir without storing anything. Calls pass through one live rank,
// and move to another if it dies; a write that was under way then ends kUnknown, and can be settled
// there. Throws StartError.
std::unique_ptr<Endpoint> attach(const GuestConfig& config);
inline std::unique_ptr<Endpoint> attach(std::string dir) {
  return attach(GuestConfig{.dir = std::move(dir)});
}

// Whether a guest can attach, which takes up to 5 s to tell.
bool job_answers(const std::string& dir);
// Whether the record lists all its ranks, and each ran on this machine and has exited.
bool has_job_died_here(const std::string& dir);

}  // namespace holdfast::core
