#include "testing/sim/scarce_trial.h"

#include <fmt/format.h>

#include "protocol/replication/replica.h"
#include "testing/sim/checks/aftermath.h"
#include "testing/sim/checks/invariants.h"
#include "testing/sim/checks/memory_rules.h"
#include "testing/sim/describe.h"
#include "testing/sim/whole_page.h"
#include "wire/codec.h"
#include "wire/cut_terms.h"

namespace holdfast::sim {
namespace {

constexpr const char* kSeriesDirectory = "/saved";
constexpr size_t kKeysOfAimedRange = 12;
constexpr size_t kKeysOfOtherRanges = 12;

Job draw_scarce_job(Dice& dice) {
  Job job{.copies = dice.one_of({3U, 3U, 4U})};
  const uint32_t nodes = dice.between(5, 12);
  const uint32_t domains = dice.one_of({2U, 3U, nodes});
  for (uint32_t node = 0; node < nodes; ++node) {
    job.sites.push_back({fmt::format("n{}", node), fmt::format("d{}", node % domains)});
  }
  job.model.node_bytes_per_second = 4e6;  // So that a fill lasts long enough to be struck.
  job.model.one_machine = dice.chance(0.5);
  job.settings.repair_delay = dice.one_of<Duration>({200ms, 30s});
  job.plan.series.directory = kSeriesDirectory;
  return job;
}

// What the answers so far say of one key.
struct KnownOfKey {
  Version stored = 0;
  Version erased = 0;
  bool may_be_erased = false;

  [[nodiscard]] bool allows(Version found) const {  // 0 if the key is absent.
    return found == 0 ? erased >= stored || may_be_erased : found >= std::max(stored, erased);
  }
};

class ScarceTrial {
 public:
  explicit ScarceTrial(uint64_t seed) : dice_(seed), cluster_(draw_scarce_job(dice_), ~seed) {
    size_t aimed = 0;
    for (size_t number = 0; aimed < kKeysOfAimedRange; ++number) {
      std::string key = fmt::format("key/{}", number);
      const bool is_aimed = cluster_.layout().range_of(key) == aim_;
      aimed += is_aimed ? 1 : 0;
      if (is_aimed || number < kKeysOfOtherRanges) keys_.push_back(std::move(key));
    }
  }

  TrialResult run(std::ostream* out, const TraceFilter& filter) {
    if (out != nullptr) trace_.emplace(cluster_, filter, *out);
    result_.attempt(cluster_, [&] {
      for (const std::string& key : keys_) {
        write(key, Op::kPut);
        cluster_.agenda().run_until([&] { return clients_.in_flight() == 0; }, 5s);
      }
      if (dice_.chance(0.5)) fill_memory();
      for (uint32_t blows = dice_.between(2, 8); blows > 0; --blows) deal_a_blow();
      if (dice_.chance(0.6)) demand_reads();
      demand_last_snapshot();
    });
    result_.add_counts(cluster_, history_);
    return result_;
  }

 private:
  [[nodiscard]] const View& view() const { return cluster_.view(); }

  // A process that no fault has touched since the last healing.
  Process& sound_process() {
    for (Process& process : cluster_.processes()) {
      if (process.live() && !troubled_.contains(process.rank())) return process;
    }
    throw BeyondRecovery("every rank was struck");
  }

  // A rank without memory could not take the answer to its read.
  Process& reader() {
    for (Process& process : cluster_.processes()) {
      if (process.live() && !process.leaving() && !full_.contains(process.rank())) return process;
    }
    sound_process().memory().lift();
    return sound_process();
  }

  void write(const std::string& key, Op op) {
    Call call{.op = op, .key = key};
    if (op == Op::kPut) {
      call.value = Value::copy_of(std::string(dice_.one_of({100, 100'000}), 'v'));
    }
    clients_.call(sound_process(), std::move(call), [=, this](const auto& outcome) {
      KnownOfKey& known = known_[key];
      if (outcome && outcome->status == Status::kOk) {
        Version& latest = op == Op::kPut ? known.stored : known.erased;
        latest = std::max(latest, outcome->version);
      } else if (op == Op::kErase && (!outcome || outcome->status == Status::kUnknown)) {
        known.may_be_erased = true;
      }
    });
  }

  void fill_memory() {
    const double share = dice_.one_of({0.7, 1.0});
    for (Process& process : cluster_.processes()) {
      if (!process.live() || view().range(aim_).counts_on(process.member())) continue;
      if (!dice_.chance(share)) continue;
      full_.insert(process.rank());
      process.memory().limit(dice_.one_of({0, 300'000}));
    }
  }

  void heal() {
    injector_.heal();
    troubled_.clear();
  }

  void strike(const Ranks& victims, bool kills) {
    troubled_.insert(victims.begin(), victims.end());
    if (kills) {
      injector_.apply(dice_.one_of({FaultKind::kKill, FaultKind::kPowerLoss}), victims, kForGood);
    } else if (dice_.chance(0.5)) {
      injector_.apply(FaultKind::kPause, victims, kForGood);
    } else {
      injector_.reject(victims, kForGood);
    }
  }

  // Strikes some members of the list, or one's whole domain, unless that would stop the council.
  void strike_the_list() {
    Ranks victims;
    for (const Member who : view().range(aim_).list()) {
      if (!troubled_.contains(who.rank) && cluster_.find(who) != nullptr)
        victims.push_back(who.rank);
    }
    if (victims.empty()) return;
    dice_.shuffle(victims);
    victims.resize(std::min<size_t>(victims.size(), dice_.between(1, 2)));
    if (dice_.chance(0.15)) {
      const DomainId domain = cluster_.layout().domain_of(victims.front());
      victims = injector_.all_but({});
      std::erase_if(victims,
                    [&](Rank rank) { return cluster_.layout().domain_of(rank) != domain; });
    }
    const size_t seats_left = std::ranges::count_if(view().council(), [&](Member seat) {
      return cluster_.find(seat) != nullptr && !troubled_.contains(seat.rank) &&
             std::ranges::count(victims, seat.rank) == 0;
    });
    if (2 * seats_left > view().council().size()) strike(victims, dice_.chance(0.5));
  }

  void recover(bool reset_lost) {
    Recovery recovery{.reset_lost = reset_lost};
    for (const Process& process : cluster_.processes()) {
      if (process.dead()) recovery.dead.push_back(process.rank());
    }
    clients_.call_and_wait(sound_process(), {.op = Op::kRecover, .value = encode_value(recovery)});
  }

  void reset_lost_keys() {
    cluster_.agenda().run_until([&] { return clients_.in_flight() == 0; }, 2s);
    for (const std::string& key : keys_) known_[key].may_be_erased |= aftermath_.is_key_lost(key);
    recover(/*reset_lost=*/true);
    ++result_.rare_paths["(reset among faults)"];
  }

  // Two states need the user, as some rank must take values for which it has no memory: a block in
  // the tail of a range whose missing members may still run, and a full reserve with the last copy.
  void help_if_starved(RangeId id) {
    const std::optional<Member> primary = view().primary(id);
    const Process* leader = primary ? cluster_.find(*primary) : nullptr;
    if (leader == nullptr) return;
    if (view().range(id).holders.empty()) {
      for (const Reserve& reserve : view().range(id).reserves) {
        if (full_.erase(reserve.member.rank) == 0) continue;
        cluster_.process(reserve.member.rank).memory().lift();
        ++result_.rare_paths["(a reserve was given memory)"];
      }
    }
    const std::deque<Entry>& tail = leader->peer().replica(id)->tail();
    if (!view().serves(id) && !view().is_sealed() && cluster_.count("no_room_while_silent") > 0 &&
        std::ranges::count(tail, Effect::kStoreStaged, &Entry::effect) > 0) {
      recover(/*reset_lost=*/false);
      ++result_.rare_paths["(a block in a tail needed a recovery)"];
    }
  }

  void deal_a_blow() {
    for (uint32_t writes = dice_.below(6); writes > 0; --writes) {
      write(dice_.pick(keys_), dice_.one_of({Op::kPut, Op::kPut, Op::kErase}));
    }
    cluster_.agenda().run_for(dice_.magnitude(100us, 200ms));
    if (aftermath_.is_lost(aim_) && dice_.chance(0.4)) {
      reset_lost_keys();
    } else if (dice_.chance(0.25)) {
      dice_.chance(0.7) ? heal() : fill_memory();
    } else {
      strike_the_list();
    }
    const Generation struck_in = view().range(aim_).generation;
    cluster_.agenda().run_until(
        [&] { return view().range(aim_).generation > struck_in && view().serves(aim_); },
        dice_.magnitude(100ms, 5s));
  }

  // Repeats `attempt` on each range until it succeeds, or the range has lost keys.
  void demand_of_each_range(std::string_view property,
                            const std::function<bool(RangeId)>& attempt) {
    cluster_.announce(fmt::format("demand: {}", property));
    const Instant end = cluster_.now() + kPromisedRecovery;
    for (RangeId id; id.value < cluster_.layout().size(); id = id.next()) {
      while (!aftermath_.is_lost(id) && !attempt(id)) {
        if (aftermath_.council_is_lost()) throw BeyondRecovery("the council has died");
        if (cluster_.now() >= end) {
          throw Violation(property, fmt::format("range {} does not answer, though {} have its log",
                                                id.value, describe(view().range(id))));
        }
        if (cluster_.now() >= end - kPromisedRecovery / 2) help_if_starved(id);
        cluster_.agenda().run_for(100ms);
      }
    }
    ++result_.rare_paths[fmt::format("({})", property)];
  }

  void check(std::string_view property, const std::string& key, Version found) {
    if (known_[key].allows(found)) return;
    throw Violation(property, fmt::format("\"{}\" has version {}, and {} was acknowledged", key,
                                          found, std::max(known_[key].stored, known_[key].erased)));
  }

  // A job whose survivors are below the floor answers no read until it is recovered.
  void demand_reads() {
    heal();
    if (!aftermath_.survivors_span_floor()) return;
    cluster_.agenda().run_until([&] { return clients_.in_flight() == 0; }, 5s);
    demand_of_each_range("readable", [&](RangeId id) {
      return std::ranges::all_of(keys_, [&](const std::string& key) {
        if (cluster_.layout().range_of(key) != id) return true;
        const Outcome got = clients_.call_and_wait(reader(), {.op = Op::kGet, .key = key});
        if (got.status != Status::kOk && got.status != Status::kNotFound) return false;
        check("readable", key, got.status == Status::kOk ? got.version : 0);
        return true;
      });
    });
  }

  // Makes the calls that a saver and its writer make. Returns whether they all succeeded.
  bool save(RangeId id) {
    const auto ask = [&](Op op, uint64_t argument, const Value& from = {}) {
      return clients_.call_and_wait(reader(), {.op = op,
                                               .key = kSeriesDirectory,
                                               .value = from,
                                               .argument = argument,
                                               .target = id.value});
    };
    ++cuts_;
    // A saver that has lost a cut asks for patience, without which a full rank gives up each one.
    const Value terms =
        has_lost_cut_ ? encode_value(CutTerms{kCutHold, 2 * kCallDeadline}) : Value();
    if (ask(Op::kCut, cuts_, terms).status != Status::kOk) return false;
    has_lost_cut_ = true;
    if (ask(Op::kCheckCut, cuts_).status != Status::kOk) return false;
    std::map<std::string, Version> saved;
    for (Page page; !page.last;) {
      std::optional<Page> next = decode_value<Page>(read_whole_page(ask, page).value);
      if (!next) return false;
      page = *std::move(next);
      for (const Item& item : page.items) saved[item.key] = item.version;
    }
    for (const std::string& key : keys_) {
      if (cluster_.layout().range_of(key) == id) check("saved", key, saved[key]);
    }
    has_lost_cut_ = false;
    return true;
  }

  void demand_last_snapshot() {
    const double leaving = dice_.one_of({0.0, 0.5, 1.0});
    const Rank saver = sound_process().rank();
    for (Process& process : cluster_.processes()) {
      if (!process.live()) continue;
      const Op op = process.rank() != saver && dice_.chance(leaving) ? Op::kLeave : Op::kClose;
      process.call({.op = op, .timeout = 24h}, [this, &process](const auto& outcome) {
        if (outcome) cluster_.kill(process);
      });
    }
    const auto is_sealed = [&] {
      return view().awaits_last_save() || aftermath_.council_is_lost();
    };
    if (cluster_.agenda().run_until(is_sealed, dice_.one_of<Span>({1s, 70s}))) {
      cluster_.agenda().run_for(dice_.one_of<Span>({10ms, 1s, 35s}));
      strike_the_list();
      cluster_.agenda().run_for(dice_.up_to(1s));
    }
    heal();
    cluster_.agenda().run_for(5s);  // A rank that wakes lifts the seal, until it has finished too.
    if (!cluster_.agenda().run_until(is_sealed, 3min))
      throw Violation("close", "no view is sealed");
    demand_of_each_range("saved", [&](RangeId id) { return save(id); });
  }

  Dice dice_;
  Cluster cluster_;
  harness::History history_;
  Invariants invariants_{cluster_};
  MemoryRules memory_rules_{cluster_, Settings{}.memory_budget};
  Injector injector_{cluster_, history_, dice_.next()};
  Clients clients_{cluster_, history_, {}, dice_.next()};
  Aftermath aftermath_{cluster_, clients_, dice_.next()};
  RangeId aim_{dice_.below(cluster_.layout().size())};
  std::vector<std::string> keys_;
  std::map<std::string, KnownOfKey> known_;
  std::set<Rank> troubled_;
  std::set<Rank> full_;
  uint64_t cuts_ = 0;
  bool has_lost_cut_ = false;  // The last one that was taken has not been read to its end.
  std::optional<Trace> trace_;
  TrialResult result_;
};

}  // namespace

TrialResult run_scarce_trial(uint64_t seed, std::ostream* trace, const TraceFilter& filter) {
  return ScarceTrial(seed).run(trace, filter);
}

}  // namespace holdfast::sim
