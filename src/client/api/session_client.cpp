#include "client/api/session_client.h"

#include <sodium.h>

#include "client/api/failure.h"
#include "client/api/scanner.h"
#include "client/api/scope.h"
#include "client/api/session.h"
#include "node/runtime/caller_state.h"
#include "protocol/peer/peer.h"
#include "wire/codec.h"

namespace holdfast::core {
namespace {

// A guest is not sent views, so it asks what has changed.
constexpr Duration kGuestCrewLife = std::chrono::seconds(1);

// Close waits for a task as a whole, and refuses none of its steps.
std::shared_ptr<Session::Work> work_of(Session& session, SessionClient::Caller caller) {
  return caller == SessionClient::Caller::kTask ? nullptr
                                                : std::make_shared<Session::Work>(session);
}

class SessionFlight final : public Client::Flight {
 public:
  using Caller = SessionClient::Caller;

  SessionFlight(Session& session, Caller caller, Duration retry_for, Clock::time_point hurries_from)
      : session_(session), caller_(caller), retry_for_(retry_for), hurries_from_(hurries_from) {
    session.check_not_forked();
  }
  ~SessionFlight() override {
    if (has_waits_) session_.endpoint().cancel_waits(arrived_.get());
  }

  void start(size_t first_index, std::vector<Call> calls) override {
    if (caller_ == Caller::kReadOnlyUser && std::ranges::any_of(calls, is_write, &Call::op)) {
      throw std::invalid_argument(Scope::kReadOnly);
    }
    // Close lets calls finish, but a wait could hold it up for ever.
    auto work = work_of(session_, caller_);
    if (calls.front().op == Op::kWait) {
      has_waits_ = true;
      if (session_.pulse() != nullptr) awaited_ = calls.front().key;
      work.reset();
    }
    // Only one rank can answer it, and close would wait for the retries if that has died.
    if (calls.front().op == Op::kStats) retry_for_ = {};
    for (Call& call : calls) {
      call.retry_for = retry_for_;
      has_writes_ |= is_write(call.op) && call.op != Op::kSettle;
    }
    uncollected_ += calls.size();
    const ReserveAccess access(Need::kVital);
    with_source_of(calls, [&](CallSource source) {
      source.owner = arrived_.get();
      source.retry_for = retry_for_;
      session_.endpoint().start(source, [arrived = arrived_, first_index, left = calls.size(),
                                         work](size_t index, Outcome&& outcome) mutable {
        arrived->emplace_back(first_index + index, std::move(outcome));
        if (--left == 0) work.reset();
      });
    });
  }

  Arrivals collect(Duration timeout) override {
    Arrivals taken;
    const auto take = [&] {
      if (taken.empty()) taken.swap(*arrived_);
      return !taken.empty();
    };
    if (session_.endpoint().drive(take, std::min(timeout, Session::kSlice))) {
      uncollected_ -= taken.size();
      if (MemberPulse* pulse = session_.pulse()) note_answer(*pulse, taken.front().second);
      return taken;
    }
    session_.note_waiting(awaited_);
    if (has_waits_ && session_.closing()) throw CallFailed({Status::kClosed});
    if (has_waits_ && !has_writes_) CallerState::allow_cancellation();
    if (Clock::now() >= hurries_from_) session_.endpoint().stop_retrying(arrived_.get());
    const bool is_users = caller_ == Caller::kUser || caller_ == Caller::kReadOnlyUser;
    if (!is_users || !session_.is_interrupted()) return {};
    session_.endpoint().stop_retrying(arrived_.get());
    throw CallFailed::interruption();
  }

  Arrivals drain() override {
    Arrivals taken;
    if (!has_writes_ || uncollected_ == 0) return taken;
    session_.endpoint().stop_retrying(arrived_.get());
    const auto take = [&] {
      std::ranges::move(std::exchange(*arrived_, {}), std::back_inserter(taken));
      return taken.size() >= uncollected_;
    };
    session_.endpoint().drive(take, kPromisedBound);
    return taken;
  }

 private:
  // A large array or checkpoint blocks its caller too, however quickly each of its calls ends.
  void note_answer(MemberPulse& pulse, const Outcome& outcome) const {
    if (has_waits_ && outcome.status == Status::kOk) pulse.note_arrival(awaited_, outcome.version);
    if (Clock::now() > began_ + Session::kSlice) pulse.note_waiting();
  }

  Session& session_;
  Caller caller_;
  Duration retry_for_;
  Clock::time_point hurries_from_;
  Clock::time_point began_ = session_.pulse() != nullptr ? Clock::now() : Clock::time_point();
  // Touched only under the endpoint's lock. Calls may end after this flight has.
  std::shared_ptr<Arrivals> arrived_ = std::make_shared<Arrivals>();
  std::string awaited_;  // The key of the last wait, in a member.
  size_t uncollected_ = 0;
  bool has_waits_ = false;
  bool has_writes_ = false;
};

}  // namespace

std::unique_ptr<Client::Flight> SessionClient::begin_flight() {
  return std::make_unique<SessionFlight>(session_, caller_, retry_for(), hurries_from_);
}

std::vector<std::string> SessionClient::keys_with(const std::string& prefix) {
  return scan(prefix, session_.retry_for());
}

std::vector<std::string> SessionClient::keys_unless_down(const std::string& prefix) {
  return scan(prefix, {});
}

std::vector<std::string> SessionClient::scan(const std::string& prefix, Duration retry_for) {
  Scanner scanner(session_.endpoint(), session_.ranges(), prefix, retry_for);
  std::vector<std::string> keys;
  std::vector<Item> items;
  const auto step = [&] {
    const auto work = work_of(session_, caller_);
    return scanner.step(items);
  };
  for (Status status{}; (status = step()) != Status::kNotFound;) {
    if (status != Status::kOk) throw CallFailed({.status = status, .is_lost = scanner.is_lost()});
    if (session_.is_interrupted()) throw CallFailed::interruption();
    for (Item& item : items) keys.push_back(std::move(item.key));
  }
  return keys;
}

Duration SessionClient::retry_for() const {
  const Duration users = session_.retry_for();
  if (caller_ == Caller::kTask) return std::max(users, kPatienceOfTasks);
  return caller_ == Caller::kLibrary ? Duration{} : users;
}

CrewPtr SessionClient::held_crew(Epoch wanted) {
  if (caller_ != Caller::kTask && session_.closing()) throw CallFailed({Status::kClosed});
  const std::scoped_lock lock(mutex_);
  if (LocalRank* rank = session_.local()) {
    const auto work = work_of(session_, caller_);
    rank->inspect([&](const Peer& peer) {
      if (crew_ && crew_->epoch() == peer.view().epoch()) return;
      crew_ = std::make_shared<const Crew>(peer.view());
    });
  } else if (!crew_ || crew_->epoch() < wanted || now() - fetched_ > kGuestCrewLife) {
    const auto news = session_.fetch_news();
    if (news != news_) crew_ = std::make_shared<const Crew>(*news);
    news_ = news;
    fetched_ = now();
  }
  if (!crew_) throw CallFailed({Status::kClosed});
  return crew_;
}

std::optional<Member> SessionClient::member() const { return session_.member(); }

void SessionClient::inspect_view(absl::FunctionRef<void(const View&)> look) {
  const Session::Work work(session_);
  session_.local()->inspect([&](const Peer& peer) { look(peer.view()); });
}

void SessionClient::note_progress(std::optional<int64_t> whole_step) {
  if (MemberPulse* pulse = session_.pulse()) pulse->note_stored(whole_step);
}

// A seat is out of date once the guest has moved. A crash then goes uncounted, which is safe.
Member SessionClient::guest_seat() {
  if (const Time seated = seated_; seated == kNever || now() - seated > kGuestCrewLife) {
    const Outcome got = run({.op = Op::kGuest, .argument = guest_name_, .target = kOwnGateway});
    gateway_ = decode_value<Member>(got.value).value().rank.value;
    seated_ = now();
  }
  return {{gateway_}, {static_cast<uint32_t>(guest_name_)}};
}

void SessionClient::give_up_seat() {
  if (seated_.exchange(kNever) == kNever) return;
  const auto is_answered = std::make_shared<bool>(false);
  session_.endpoint().start({.op = Op::kGuest, .target = kOwnGateway},
                            [is_answered](Outcome&&) { *is_answered = true; });
  session_.endpoint().drive([&] { return *is_answered; }, Session::kSlice);
}

// The gateway is asked only once, as one that is silent may stay so.
bool SessionClient::has_guest_vanished(Member seat) {
  if (!crew()->is_up(seat.rank)) return false;
  SessionFlight flight(session_, Caller::kLibrary, /*retry_for=*/{}, hurries_from_);
  flight.start(0,
               {{.op = Op::kGuest, .argument = seat.incarnation.value, .target = seat.rank.value}});
  Flight::Arrivals answers;
  while (answers.empty()) answers = flight.collect(kCallDeadline);
  return answers.front().second.number != 0;
}

bool SessionClient::is_guest() const {
  return !session_.member() && !session_.call_options().is_snapshot;
}

Time SessionClient::now() {
  return Time(std::chrono::duration_cast<Duration>(Clock::now().time_since_epoch()));
}

uint64_t SessionClient::random() {
  uint64_t number = 0;
  randombytes_buf(&number, sizeof number);
  return std::max<uint64_t>(number, 1);
}

}  // namespace holdfast::core
