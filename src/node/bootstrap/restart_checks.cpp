#include "node/bootstrap/restart_checks.h"

#include <fmt/format.h>

#include "node/bootstrap/network.h"
#include "node/bootstrap/node_names.h"
#include "node/bootstrap/reach_check.h"
#include "node/runtime/socket.h"

namespace holdfast::core {

void RestartChecks::check_batch_job() const {
  const BatchJob& own = start_.config.batch_job;
  if (!job_.identity || job_.identity->batch_job.admits(own)) return;
  throw StartError(job_.identity->batch_job.refusal_of(own));
}

void RestartChecks::check_limits() const {
  if (start_.config.hash_of_limits() == view_.plan().limits) return;
  throw StartError(fmt::format(
      "this restart of rank {} and its job differ in HOLDFAST_LIMITS; give it the job's",
      start_.config.programs_rank().value));
}

bool RestartChecks::suits_restore() const {
  if (view_.restore().shares.empty()) return true;
  const RankConfig& config = start_.config;
  const RestoreSource& source = view_.plan().source;
  if (config.has_snapshot ? config.has_snapshot(source)
                          : source.id != 0 && config.snapshot_id == source.id) {
    return true;
  }
  if (!view_.restore().failure.empty()) throw StartError(view_.restore().failure);
  start_.obstacle = fmt::format(
      "the job is still restoring a snapshot, and rank {} is not known to have the same one; give "
      "it the job's HOLDFAST_RESTORE, or wait for the end of the restore",
      start_.config.programs_rank().value);
  start_.renew_deadline();  // The others end a restore that does not advance.
  return false;
}

std::vector<Address> RestartChecks::job_addresses() const {
  std::vector<Address> addresses;
  for (Rank rank; rank.value < view_.layout().size(); rank = rank.next()) {
    addresses.push_back(view_.state(rank).address);
  }
  return addresses;
}

Interface RestartChecks::neighbour() const {
  const auto closeness = [&](const Address& address) {
    const auto shares_subnet = [&](const Interface& own) { return own.subnet_has(address); };
    return std::tuple(!is_loopback(address), start_.is_on_this_host(address),
                      std::ranges::any_of(start_.interfaces, shares_subnet));
  };
  return {.address = std::ranges::max(job_addresses(), {}, closeness)};
}

std::optional<Address> RestartChecks::address(const Address& reached) const {
  const auto is_here = [&](const Address& each) { return start_.is_on_this_host(each); };
  if (std::ranges::all_of(job_addresses(), is_here)) return reached;
  const Address& fixed = start_.net.identity.source;
  const Interface peer = neighbour();
  const auto [kind, address] =
      attachment_to(peer, start_.interfaces, fixed, route_source(peer.address));
  if (kind == Attachment::Kind::kNone || is_loopback(address)) {
    throw StartError(fmt::format(
        "the job uses the network of {}, and {}", peer.text(),
        has_ip(fixed)
            ? fmt::format("HOLDFAST_ADDRESS puts this rank on another, at {}; unset it",
                          ip_text(fixed))
            : fmt::format("this host has only {}; restart the rank on a node that is on it",
                          interfaces_text(start_.interfaces))));
  }
  if (kind == Attachment::Kind::kRouted && !reaches_most(address)) return std::nullopt;
  return Address{address.ip, reached.port};
}

// A few hosts that do not answer are cut links or fresh failures, which the job goes round.
bool RestartChecks::reaches_most(const Address& own) const {
  ReachCheck check(start_, job_.secret, view_, own);
  check.dial();
  const auto suffices = [&] { return check.passed() || check.most_have_answered(); };
  if (start_.wait(suffices, kAnswerTimeout)) return true;
  start_.obstacle = fmt::format(
      "rank {} does not answer at {} when called from {}, which is outside the job's network; "
      "restart this rank on a node that is on that network",
      check.missing().value, address_text(view_.state(check.missing()).address), ip_text(own));
  return false;
}

std::string RestartChecks::node(const Address& address) const {
  const std::optional<Rank> mate = view_.rank_on(kernel_of(kernel_id()));
  if (mate && start_.config.node_is_default) return view_.layout().site_of(*mate).node;
  std::vector<Site> sites;
  for (Rank rank; rank.value < view_.layout().size(); rank = rank.next()) {
    sites.push_back(view_.layout().site_of(rank));
  }
  // Without regard to HOLDFAST_ADDRESS, so that ranks that restart together agree on it.
  const Interface peer = neighbour();
  const Address usual =
      attachment_to(peer, start_.interfaces, {}, route_source(peer.address)).address;
  return name_restarted(start_.config.site.node, start_.machine_facts(),
                        has_ip(usual) ? usual : address, sites, job_addresses(),
                        job_.identity ? job_.identity->kernel : "");
}

}  // namespace holdfast::core
