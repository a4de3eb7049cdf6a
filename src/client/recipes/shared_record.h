#pragma once

#include <fmt/format.h>

#include "client/recipes/client.h"
#include "protocol/flow/timing.h"
#include "wire/codec.h"

namespace holdfast::core {

// A struct under one key, which many processes change by conditional puts. An absent key is T{}.
template <class T>
class SharedRecord {
 public:
  SharedRecord(Client& client, std::string key) : client_(&client), key_(std::move(key)) {}

  [[nodiscard]] const std::string& key() const { return key_; }
  // As it was last read or written.
  [[nodiscard]] Version version() const { return version_; }
  const T& operator*() const { return state_; }
  const T* operator->() const { return &state_; }

  const T& read() { return adopt(client_->get(key_)); }

  const T& adopt(const Outcome& got) {
    std::optional<T> state = got.status == Status::kOk ? decode_value<T>(got.value) : T{};
    if constexpr (requires { T::from_first_format(got.value); }) {
      if (!state) state = T::from_first_format(got.value);
    }
    if (!state) {
      throw std::invalid_argument(
          fmt::format("the library's own key {:?} has been overwritten; erase its prefix", key_));
    }
    version_ = got.status == Status::kOk ? got.version : 0;
    return state_ = std::move(*state);
  }

  // Fails, and changes nothing here, if another process has written since.
  [[nodiscard]] bool replace(T state, WriteFate* fate = nullptr) {
    const Outcome outcome = client_->run({Op::kPutIf, key_, encode_value(state), version_}, fate);
    if (outcome.status != Status::kOk) return false;
    version_ = outcome.version;
    state_ = std::move(state);
    return true;
  }

  [[nodiscard]] bool erase() {
    const Outcome outcome = client_->run({Op::kEraseIf, key_, {}, version_});
    if (outcome.status == Status::kConflict) return false;
    adopt({Status::kNotFound});
    return true;
  }

  // Applies `change` to what was last seen, and again after each conflict. It returns whether there
  // is anything to write, and so does this.
  bool update(absl::FunctionRef<bool(T&)> change, WriteFate* fate = nullptr) {
    for (uint32_t conflicts = 0;; ++conflicts) {
      T state = state_;
      if (!change(state)) return false;
      const Time began = client_->now();
      if (replace(std::move(state), fate)) return true;
      back_off(began, conflicts);
      read();
    }
  }

  // After a write that began then and lost. Racing writers spread out over twice as many round
  // trips with each earlier conflict.
  void back_off(Time began, uint32_t conflicts) {
    const Duration spread = doubled(client_->now() - began, conflicts, kCallDeadline / 8);
    if (conflicts > 0) client_->sleep(Duration(client_->random() % (spread.count() + 1)));
  }

 private:
  Client* client_;
  std::string key_;
  Version version_ = 0;
  T state_{};
};

}  // namespace holdfast::core
