#include "testing/sim/ensemble/program.h"

#include "wire/codec.h"

namespace holdfast::sim {

class Program::SimulatedFlight final : public Flight {
 public:
  explicit SimulatedFlight(Program& program) : program_(program) {}

  void start(size_t first_index, std::vector<Call> calls) override {
    for (size_t index = first_index; Call & call : calls) {
      call.retry_for = program_.retry_for_;
      if (program_.on_call) program_.on_call(call);
      auto answer = [&program = program_, arrived = std::weak_ptr(arrived_),
                     index = index++](std::optional<Outcome> outcome) {
        if (!outcome || arrived.expired()) return;
        arrived.lock()->emplace_back(index, std::move(*outcome));
        program.resume_after({});
      };
      program_.cluster_.agenda().after({}, [&process = program_.process_, call, answer] {
        if (process.live()) process.call(call, answer);
      });
    }
  }

  Arrivals collect(Duration timeout) override {
    if (arrived_->empty()) {
      program_.resume_after(timeout);
      program_.yield();
    }
    return std::exchange(*arrived_, {});
  }

 private:
  Program& program_;
  std::shared_ptr<Arrivals> arrived_ = std::make_shared<Arrivals>();
};

Program::Program(Cluster& cluster, Process& process, CrewByEpoch& crews, Duration retry_for,
                 uint64_t seed, std::function<void(Program&)> body)
    : cluster_(cluster),
      process_(process),
      crews_(crews),
      retry_for_(retry_for),
      dice_(seed),
      thread_([this, body = std::move(body)] {
        may_run_.acquire();
        try {
          if (!is_discarded_) body(*this);
        } catch (...) {
          failure_ = std::current_exception();
        }
        has_returned_ = true;
        has_yielded_.release();
      }) {
  resume_after({});
}

Program::~Program() {
  is_discarded_ = true;
  if (has_returned_) return;
  may_run_.release();
  thread_.join();
}

void Program::resume_after(Span delay) {
  cluster_.agenda().after(delay, [this, turn = turn_] {
    if (turn == turn_) resume();
  });
}

void Program::resume() {
  if (has_ended()) return;
  ++turn_;
  if (!process_.running()) return resume_after(10ms);
  may_run_.release();
  has_yielded_.acquire();
  if (has_returned_) thread_.join();  // A large job has no room for the stacks of all that ended.
  if (failure_) std::rethrow_exception(failure_);
}

void Program::yield() {
  has_yielded_.release();
  may_run_.acquire();
  if (is_discarded_) throw Discarded();  // NOLINT(hicpp-exception-baseclass): none may catch it.
}

std::unique_ptr<Client::Flight> Program::begin_flight() {
  return std::make_unique<SimulatedFlight>(*this);
}

std::vector<std::string> Program::keys_with(const std::string& prefix) {
  std::vector<std::string> keys;
  for (uint32_t range = 0; range < cluster_.layout().size(); ++range) {
    for (Page page; !page.last;) {
      const Call call{Op::kScan, prefix, Value::copy_of(page.next_key), page.next, range};
      page = decode_value<Page>(run(call).value).value();
      for (Item& item : page.items) keys.push_back(std::move(item.key));
    }
  }
  return keys;
}

CrewPtr Program::held_crew(Epoch /*wanted*/) {
  const View& view = process_.peer().view();
  CrewPtr& crew = crews_[view.epoch()];
  if (!crew) crew = std::make_shared<const Crew>(view);
  return crew;
}

Time Program::now() { return Time(std::chrono::floor<Duration>(cluster_.now())); }

}  // namespace holdfast::sim
