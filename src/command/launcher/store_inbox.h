#pragma once

#include <list>
#include <mutex>
#include <set>
#include <string>
#include <vector>

#include "node/directory/store_reports.h"
#include "node/runtime/exposed_socket.h"

namespace holdfast::tools {

// Keeps the latest that a launcher has been told of each store. It is thread-safe, and never
// touches a file.
class StoreInbox {
 public:
  // For the process that starts the ranks. Returns their kLaunchInboxVariable.
  std::string listen();
  void take_mail();  // Call it often, or ranks find the socket's queue full.
  void add(const core::StoreReport& report);
  std::vector<core::StoreReport> stores();  // Oldest first.
  bool has_heard(const core::CloseReport& report);

 private:
  struct Letter {
    core::ExposedSocket link;
    std::string bytes;
  };

  bool read_to_end(Letter& letter);
  void merge(const core::StoreReport& report);

  std::mutex mutex_;
  std::vector<core::ExposedSocket> listeners_;
  std::list<Letter> unfinished_;
  std::vector<core::StoreReport> stores_;
  std::set<core::CloseReport> closes_;
};

}  // namespace holdfast::tools
