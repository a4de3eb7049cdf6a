#include "node/bootstrap/rejoining.h"

#include <fmt/format.h>

#include "node/bootstrap/node_names.h"
#include "node/bootstrap/restart_checks.h"
#include "node/directory/launcher_marks.h"
#include "node/directory/restart_notes.h"
#include "node/directory/rivals.h"
#include "node/runtime/address.h"
#include "node/runtime/socket_table.h"
#include "protocol/membership/lifecycle/old_values.h"

namespace holdfast::core {
namespace {

std::string describe_last_copy(Rank rank) {
  return fmt::format(
      "the process that was rank {0} may only be cut off, and hold the last copy of some keys, or "
      "know who does; bring it back, or if it is gone for good, run `holdfast recover --dead-ranks "
      "{0}`",
      rank.value);
}

}  // namespace

ViewPtr Rejoining::attempt(const JobRecord& job, Channel& gateway) {
  ViewPtr view = join(job, gateway);
  if (!view || !includes_us(*view)) return nullptr;
  // An earlier attempt may have been the one that worked, and other steps of start-up may have
  // changed the identity since.
  become(job.secret, view->member(rank_));
  // A forced join takes effect in its first step, so this may be its only note.
  const Site& site = view->layout().site_of(rank_);
  note_restart(start_.directory.path(), job.secret,
               {view->member(rank_), site != old_site_, site.node, view->state(rank_).address,
                start_.net.listener->id()});
  return view;
}

// Returns the latest view that the gateway has given, if any.
ViewPtr Rejoining::join(const JobRecord& job, Channel& gateway) {
  const Secret& secret = job.secret;
  closing_ = false;
  start_.obstacle = fmt::format(
      "a job runs in {:?}, but has not taken rank {} back; see `holdfast status`, and if too many "
      "of its nodes are down, `holdfast recover`",
      start_.directory.path(), start_.config.programs_rank().value);
  const Address reached = start_.address_behind(gateway);
  ViewPtr view = ask(gateway, {.op = Op::kView});
  if (!view) return nullptr;
  const RestartChecks checks(start_, job, *view);
  checks.check_batch_job();
  check_same_job(*view);
  if (includes_us(*view)) return view;
  old_site_ = view->layout().site_of(rank_);

  using Move = LauncherMarks::Move;
  const Move move = LauncherMarks(start_.directory.path())
                        .move_of(start_.config.programs_rank(),
                                 life_name(job.launch().value, view->member(rank_).incarnation));
  if (move == Move::kNone || start_.config.restarts.value_or(0) == 0)
    reject_if_running(secret, *view);
  checks.check_limits();
  const std::optional<Address> address = checks.address(reached);
  if (!address || !checks.suits_restore()) return nullptr;
  const Address& old_address = view->state(rank_).address;
  Join join{.replaces = view->member(rank_),
            .incarnation = view->next_incarnation(rank_),
            .address = *address,
            .site = site_in(*view, checks.node(*address)),
            .nonce = nonce_,
            .kernel = kernel_of(kernel_id()),
            .named_by_user = !start_.config.node_is_default,
            .exited = has_closed(view->state(rank_).listener, old_address),
            .listener = start_.net.listener->id(),
            .evicts = move == Move::kEvicted};
  const Admission admission = view->admission_of(join);
  if (admission == Admission::kUp && move == Move::kSpared) {
    start_.obstacle = fmt::format(
        "the lost process of rank {} has returned, and cannot be replaced while data needs it; see "
        "`holdfast status`",
        start_.config.programs_rank().value);
  } else if (admission == Admission::kUp && !needs_force(join.replaces, *view)) {
    start_.obstacle = fmt::format(
        "rank {} is still up in the job, at {}, though it does not answer this process; if it has "
        "died, see `holdfast status`, and otherwise give each process its own HOLDFAST_RANK",
        start_.config.programs_rank().value, address_text(old_address));
  } else if (admission == Admission::kLastCopy) {
    start_.obstacle = describe_last_copy(start_.config.programs_rank());
  } else if (admission == Admission::kSpareCopy) {
    start_.obstacle = fmt::format(
        "the process that was rank {0} may only be cut off, and some of its keys have just one "
        "other copy; wait for their repair, or run `holdfast recover --dead-ranks {0}`",
        start_.config.programs_rank().value);
  } else if (needs_force(join.replaces, *view) && !join.exited) {
    start_.obstacle = fmt::format(
        "only two ranks decide for this job, and neither can tell the other's death from a "
        "firewall; restart rank {0} on its old host, or if it is gone for good, run `holdfast "
        "recover --dead-ranks {0}` first",
        start_.config.programs_rank().value);
  }
  if (admission != Admission::kAllowed) return nullptr;

  // From now on ranks may dial the new incarnation, and a refusal would tell them that it is dead.
  become(secret, {rank_, join.incarnation});
  if (!claim(gateway, join) || start_.expired()) return nullptr;
  note_restart(start_.directory.path(), secret,
               {{rank_, join.incarnation},
                join.site != old_site_,
                join.site.node,
                join.address,
                join.listener});
  join.confirmed = true;
  return ask(gateway, {.op = Op::kJoin, .value = encode_value(join)});
}

void Rejoining::become(const Secret& secret, Member self) {
  start_.net.identity.secret = secret;
  start_.net.identity.self = self;
}

bool Rejoining::claim(Channel& gateway, const Join& join) {
  const auto outcome =
      ask_gateway(start_.net.reactor, gateway, {.op = Op::kJoin, .value = encode_value(join)},
                  start_.config.interrupted);
  if (outcome && outcome->status == Status::kCancelled)
    start_.obstacle = describe_last_copy(start_.config.programs_rank());
  return outcome && outcome->status == Status::kOk;
}

ViewPtr Rejoining::ask(Channel& gateway, Call call) {
  const auto outcome =
      ask_gateway(start_.net.reactor, gateway, std::move(call), start_.config.interrupted);
  const ViewPtr view = view_in(outcome);
  closing_ = view && view->closing();
  return closing_ ? nullptr : view;
}

void Rejoining::check_same_job(const View& view) const {
  // A rendezvous has a secret, which tells this rank's job from any other.
  const std::string& turn = start_.config.turn;
  if (!start_.rendezvous && !view.plan().is_of_turn(turn)) {
    refuse_rivals(start_.directory);
    if (!turn.empty() && start_.config.restarts.value_or(0) > 0) {
      throw StartError(fmt::format(
          "the job in {:?} is not the one for which this rank was restarted; give each job its own "
          "HOLDFAST_DIR",
          start_.directory.path()));
    }
  }
  const uint32_t size = view.layout().size();
  if (size == start_.config.size) return;
  throw StartError(
      fmt::format("a job of {} ranks still runs in {:?}, and this one has HOLDFAST_SIZE {}; give "
                  "each job its own HOLDFAST_DIR",
                  size, start_.directory.path(), start_.config.size));
}

bool Rejoining::includes_us(const View& view) const { return view.state(rank_).nonce == nonce_; }

// A site that contradicts the view would have the job count on hardware that it does not have.
Site Rejoining::site_in(const View& view, std::string node) const {
  const Layout& layout = view.layout();
  Site site{std::move(node), start_.config.site.domain};
  bool domains_known = true;
  for (Rank rank; rank.value < layout.size(); rank = rank.next()) {
    const Site& known = layout.site_of(rank);
    domains_known = domains_known && !known.domain.empty();
    if (known.node != site.node || layout.on_one_host()) continue;
    if (site.domain.empty()) site.domain = known.domain;
    if (site.domain == known.domain || rank == rank_ || !view.is_up(rank)) continue;
    throw StartError(fmt::format(
        "node {:?} is in domain {:?} for rank {} but in {:?} for this one; give all ranks of a "
        "node the same HOLDFAST_DOMAIN",
        site.node, known.domain, rank.value, site.domain));
  }
  if (domains_known && site.domain.empty() && !layout.on_one_host()) {
    throw StartError(fmt::format(
        "the job knows the failure domain of every node, but not of {:?}; set HOLDFAST_DOMAIN or "
        "HOLDFAST_TOPOLOGY for this rank too",
        site.node));
  }
  return site;
}

// A join discards the rank's copies, so a job launched twice by mistake must not get that far.
void Rejoining::reject_if_running(const Secret& secret, const View& view) {
  const RankState& state = view.state(rank_);
  if (state.standing == Standing::kDead) return;  // The view already says so.
  const auto result = start_.probe(secret, view.member(rank_), state.address);
  if (result == StartContext::ProbeResult::kAnswers) start_.reject_duplicate(state.address);
}

}  // namespace holdfast::core
