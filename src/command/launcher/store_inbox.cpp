#include "command/launcher/store_inbox.h"

#include <fmt/format.h>
#include <sys/socket.h>
#include <unistd.h>

#include <array>
#include <cerrno>

#include "node/runtime/local_socket.h"
#include "wire/codec.h"

namespace holdfast::tools {

// Without a socket, ranks use the launcher's folder.
std::string StoreInbox::listen() {
  const std::scoped_lock lock(mutex_);
  std::string name = fmt::format("holdfast-inbox/{:x}", core::random_number());
  for (const std::string& each : {name, core::inbox_name_of(getpid())}) {
    if (auto listener = core::listen_locally(each)) listeners_.push_back(std::move(listener));
  }
  return name;
}

// False if more may come.
bool StoreInbox::read_to_end(Letter& letter) {
  std::array<char, 4096> buffer{};
  ssize_t bytes = 0;
  while ((bytes = recv(letter.link.get(), buffer.data(), buffer.size(), 0)) > 0) {
    letter.bytes.append(buffer.data(), bytes);
  }
  const bool has_ended = bytes == 0 || errno != EAGAIN;
  const auto report = core::decode<core::StoreReport>(letter.bytes);
  if (report) merge(*report);
  if (const auto close = core::decode<core::CloseReport>(letter.bytes)) closes_.insert(*close);
  return has_ended;
}

void StoreInbox::take_mail() {
  const std::scoped_lock lock(mutex_);
  unfinished_.remove_if([&](Letter& letter) { return read_to_end(letter); });
  for (const core::ExposedSocket& listener : listeners_) {
    // That is all that can have waited, so another user's flood does not hold this up.
    for (int taken = 0; taken <= SOMAXCONN; ++taken) {
      Letter letter{listener.accept()};
      if (!letter.link) break;
      if (core::is_own_user_at(letter.link) && !read_to_end(letter)) {
        unfinished_.push_back(std::move(letter));
      }
    }
  }
}

void StoreInbox::merge(const core::StoreReport& report) {
  const auto known = std::ranges::find(stores_, report.launch, &core::StoreReport::launch);
  if (known == stores_.end()) return stores_.push_back(report);
  known->stage = std::max(known->stage, report.stage);
  if (report.saving.epoch > known->saving.epoch) known->saving = report.saving;
  known->size_of_job = std::max(known->size_of_job, report.size_of_job);
  known->is_direct |= report.is_direct;
}

void StoreInbox::add(const core::StoreReport& report) {
  const std::scoped_lock lock(mutex_);
  merge(report);
}

std::vector<core::StoreReport> StoreInbox::stores() {
  take_mail();
  const std::scoped_lock lock(mutex_);
  return stores_;
}

bool StoreInbox::has_heard(const core::CloseReport& report) {
  take_mail();
  const std::scoped_lock lock(mutex_);
  return closes_.contains(report);
}

}  // namespace holdfast::tools
