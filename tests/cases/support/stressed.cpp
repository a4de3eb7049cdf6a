// One rank of a job under stress. stressed.py starts it, and gives it one command a line.
//
// All ranks map one file, which has each key's newest version that any call has seen. So every
// answer is checked as it arrives: no call may give an older version than was known when it began,
// a version has one value, and every byte of a value follows from its first word.
// All times are given less the calling thread's own wait for a processor.
#include <fcntl.h>
#include <holdfast/holdfast.h>
#include <sys/mman.h>
#include <unistd.h>

#include <algorithm>
#include <atomic>
#include <chrono>
#include <cmath>
#include <cstring>
#include <iostream>
#include <map>
#include <random>
#include <sstream>
#include <thread>
#include <vector>

using i64 = int64_t;
using u64 = uint64_t;
using u128 = unsigned __int128;

enum Field { kOk, kErrors, kSlowest, kStall, kWrong, kUnknown, kBytes, kMicros, kFields };
constexpr i64 kTickUs = 250000, kTicks = 2400, kKinds = 8, kRanks = 1024, kKeys = 1 << 20;
struct Shared {
  i64 start_us, spare;
  i64 went_down_us[kRanks];
  i64 ticks[kTicks][kKinds][kFields];
  u128 newest[kKeys];  // The version, and the first word of its value.
};

// Calls on the keys `first` to `first + count`, whose sizes lie between `least` and `most`.
struct Stream {
  double kind, put_share, rate, first, count, least, most, threads, patience;
};

Shared* shared;
holdfast_store* store;
int self;
std::atomic<bool> stopped[kKinds];
std::atomic<int> given_up;

i64 now() {
  using namespace std::chrono;
  return duration_cast<microseconds>(steady_clock::now().time_since_epoch()).count() -
         shared->start_us;
}
i64 starved() {
  thread_local const int file = open("/proc/thread-self/schedstat", O_RDONLY);
  char text[96] = {};
  if (pread(file, text, sizeof(text) - 1, 0) <= 0) _exit(2);
  return strtoll(strchr(text, ' '), nullptr, 10) / 1000;
}
u64 draw() {
  thread_local std::mt19937_64 random(std::random_device{}());
  return random();
}
double uniform() { return (draw() >> 11) * 0x1p-53; }
i64 gap(double rate) { return rate ? -std::log(1 - uniform()) / rate * 1e6 : 0; }
void add(i64& to, i64 amount) { __atomic_fetch_add(&to, amount, __ATOMIC_RELAXED); }
void raise_to(i64& most, i64 value) {
  for (i64 old = most; value > old && !__sync_bool_compare_and_swap(&most, old, value);) old = most;
}
u128 newest(u64 id) { return __sync_val_compare_and_swap(&shared->newest[id], 0, 0); }
i64* tick_at(i64 time, int kind) {
  return shared->ticks[std::min(time / kTickUs, kTicks - 1)][kind];
}

struct Moment {
  i64 at = now(), waited = starved();
  i64 since(const Moment& then) const { return at - then.at - (waited - then.waited); }
};

struct Call {
  Call(const Stream& stream, u64 id)
      : id(id),
        stamp(uniform() < stream.put_share ? draw() | 1 : 0),
        key("k" + std::to_string(id)) {
    const double place = ((id * 0x9E3779B97F4A7C15ull) >> 11) * 0x1p-53;
    words = size_t(stream.least * std::pow(stream.most / stream.least, place)) / 8;
  }
  void fill(std::vector<u64>& value) const {
    if (value.size() < words) value.resize(words);
    for (size_t i = 0; i < words; ++i) value[i] = stamp + i * (2 * id + 1);
  }
  bool is_intact(const holdfast_result& result) const {
    typedef u64 __attribute__((aligned(1))) Word;
    if (result.size != words * 8) return false;
    const Word* value = static_cast<const Word*>(result.value);
    u64 bad = 0;
    for (size_t i = 0; i < words; ++i) bad |= value[i] ^ (value[0] + i * (2 * id + 1));
    return !bad;
  }
  void begin(const Moment& moment) { known = newest(id), began = moment; }

  u64 id, stamp;  // A get has no stamp.
  std::string key;
  size_t words;
  Moment began{0, 0};
  u128 known = 0;
};

// Returns whether the call was answered.
bool finish(const Call& call, const holdfast_result& result, int kind, const Moment& end) {
  i64* tick = tick_at(call.began.at, kind);
  const i64 took = end.since(call.began);
  raise_to(tick[kSlowest], took);
  if (took > 2000000) {
    fprintf(stderr, "late: rank %d, %s of %s at %.2f: %.3f s (%.3f in all), %s %s\n", self,
            call.stamp ? "put" : "get", call.key.c_str(), call.began.at / 1e6, took / 1e6,
            (end.at - call.began.at) / 1e6, holdfast_status_name(result.status),
            result.status ? result.message : "");
  }
  const u64 known = call.known >> 64;
  const char* flaw = nullptr;
  if (result.status == HOLDFAST_OK) {
    u64 stamp = call.stamp;
    if (!stamp && result.size >= 8) memcpy(&stamp, result.value, 8);
    if (result.version < known + (call.stamp != 0)) flaw = "an old version";
    if (!call.stamp && !call.is_intact(result)) flaw = "bad bytes";
    if (result.version == known && stamp != u64(call.known)) flaw = "two values of one version";
    for (u128 old; (old = newest(call.id)) >> 64 < result.version;)
      __sync_bool_compare_and_swap(&shared->newest[call.id], old,
                                   u128(result.version) << 64 | stamp);
    add(tick_at(end.at, kind)[kBytes], call.words * 8);
  } else if (result.status == HOLDFAST_NOT_FOUND) {
    if (known) flaw = "a lost key";
  } else {
    add(tick[kErrors], 1);
    add(tick[kUnknown], result.status == HOLDFAST_UNKNOWN);
    return false;
  }
  if (flaw) {
    add(tick[kWrong], 1);
    fprintf(stderr, "WRONG: rank %d got %s for %s\n", self, flaw, call.key.c_str());
  }
  add(tick[kOk], 1);
  add(tick[kMicros], took);
  return true;
}

// One blocking call, repeated until it is answered.
void insist(const Stream& stream, u64 id) {
  thread_local std::vector<u64> value;
  Call call(stream, id);
  if (call.stamp) call.fill(value);
  std::map<std::string, int> errors;
  const Moment first;
  for (Moment moment = first;; usleep(10000), moment = Moment()) {
    call.begin(moment);
    holdfast_result result = call.stamp ? holdfast_put(store, call.key.data(), call.key.size(),
                                                       value.data(), call.words * 8)
                                        : holdfast_get(store, call.key.data(), call.key.size());
    const Moment end;
    const bool answered = finish(call, result, stream.kind, end);
    if (!answered)
      ++errors[std::string(holdfast_status_name(result.status)) + ": " + result.message];
    holdfast_release(&result);
    raise_to(tick_at(first.at, stream.kind)[kStall], end.since(first));
    if (!answered && end.since(first) < stream.patience * 1e6) continue;
    given_up += !answered;
    if (end.since(first) < 2000000) return;
    std::string causes;
    for (const auto& [text, count] : errors) causes += " | " + std::to_string(count) + " x " + text;
    fprintf(stderr, "stall: %.2f s from %.2f, kind %d, rank %d, %s of %s (%zu bytes)%s%s\n",
            end.since(first) / 1e6, first.at / 1e6, int(stream.kind), self,
            call.stamp ? "put" : "get", call.key.c_str(), call.words * 8,
            answered ? "" : " given up", causes.c_str());
    return;
  }
}

// Random keys, one at a time. A rate of 0 is full speed.
void ask(Stream stream) {
  for (i64 next = now() + gap(stream.rate); !stopped[int(stream.kind)];) {
    if (const i64 wait = next - now(); wait > 0) {
      usleep(std::min<i64>(wait, 300000));
      continue;
    }
    insist(stream, stream.first + draw() % u64(stream.count));
    next = now() + gap(stream.rate);
  }
}

// Each key once.
void walk(Stream stream, int thread) {
  for (u64 i = thread; i < stream.count && !stopped[int(stream.kind)]; i += stream.threads)
    insist(stream, stream.first + i);
}

// Calls that fall due whatever became of the earlier ones, and are not repeated.
void offer(Stream stream) {
  holdfast_queue* queue;
  holdfast_queue_create(store, &queue);
  std::map<u64, Call> calls;
  std::vector<holdfast_result> results(4096);
  std::vector<u64> values[64];
  u64 tags = 0;
  for (i64 next = now() + gap(stream.rate); !stopped[int(stream.kind)] || !calls.empty();) {
    const bool is_over = stopped[int(stream.kind)];
    std::vector<holdfast_call> batch;
    for (next = std::max(next, now() - 1000000); !is_over && next <= now() && batch.size() < 64;
         next += gap(stream.rate)) {
      Call& call = calls.try_emplace(++tags, stream, stream.first + draw() % u64(stream.count))
                       .first->second;
      holdfast_call request{
          .op = HOLDFAST_GET, .key = call.key.data(), .key_size = call.key.size(), .tag = tags};
      if (call.stamp) {
        call.fill(values[batch.size()]);
        request.op = HOLDFAST_PUT, request.value = values[batch.size()].data(),
        request.value_size = call.words * 8;
      }
      call.begin(Moment());
      batch.push_back(request);
    }
    if (!batch.empty() &&
        holdfast_submit(queue, batch.data(), batch.size()).status != HOLDFAST_OK) {
      for (const holdfast_call& request : batch) calls.erase(request.tag);
      add(tick_at(now(), stream.kind)[kErrors], batch.size());
    }
    const i64 wait = is_over ? 100000 : std::clamp<i64>(next - now(), 0, 300000);
    if (calls.empty()) {
      usleep(wait);
      continue;
    }
    const size_t count = holdfast_collect(queue, results.data(), results.size(), wait / 1e6).size;
    if (count == 0) continue;
    const Moment end;
    for (size_t i = 0; i < count; ++i) {
      finish(calls.at(results[i].tag), results[i], stream.kind, end);
      calls.erase(results[i].tag);
      holdfast_release(&results[i]);
    }
  }
  holdfast_queue_free(queue);
}

// Notes when each rank last went down.
void watch(Stream stream) {
  for (std::vector<int> before; !stopped[int(stream.kind)]; usleep(20000)) {
    std::vector<int> down(kRanks);
    down.resize(holdfast_down_ranks(store, down.data(), kRanks).size);
    for (const int rank : down) {
      if (!std::ranges::binary_search(before, rank)) raise_to(shared->went_down_us[rank], now());
    }
    before = down;
  }
}

void reply(const std::string& text) { std::cout << 'V' << text << "\n." << std::flush; }

std::jthread start(const std::string& verb, const Stream& s, int thread) {
  if (verb == "walk") return std::jthread(walk, s, thread);
  return std::jthread(verb == "ask" ? ask : verb == "offer" ? offer : watch, s);
}

int main(int, char** arguments) {
  alarm(kTicks * kTickUs / 1000000);
  shared = static_cast<Shared*>(mmap(nullptr, sizeof(Shared), PROT_READ | PROT_WRITE, MAP_SHARED,
                                     open(arguments[1], O_RDWR), 0));
  const holdfast_result opened =
      getenv("HOLDFAST_RANK") ? holdfast_open(nullptr, &store) : holdfast_attach(nullptr, &store);
  reply(opened.status == HOLDFAST_OK ? "open" : opened.message);
  if (opened.status != HOLDFAST_OK) return 2;
  self = holdfast_rank(store);
  std::vector<std::jthread> threads[kKinds];
  for (std::string line, verb; std::getline(std::cin, line);) {
    Stream s{};
    std::istringstream(line) >> verb >> s.kind >> s.put_share >> s.rate >> s.first >> s.count >>
        s.least >> s.most >> s.threads >> s.patience;
    const int kind = s.kind;
    if (verb == "stop") {
      stopped[kind] = true;
    } else if (verb == "join") {
      threads[kind].clear();
      stopped[kind] = false;
      reply(std::to_string(given_up.exchange(0)));
    } else if (verb == "close") {
      reply(holdfast_status_name(holdfast_close(store, s.kind).status));
    } else {
      for (int i = 0; i < s.threads; ++i) threads[kind].push_back(start(verb, s, i));
    }
  }
  _exit(0);
}
