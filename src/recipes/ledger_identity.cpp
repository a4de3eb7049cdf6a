// Telling a ledger from the one that takes its name after it has been erased.
#include "recipes/ledger_pages.h"

namespace holdfast::core {

// The ledger outlives a header that a reset takes, and whoever opens it next draws another ID.
std::optional<LedgerPages::Header> LedgerPages::read_header_unless_erased() {
  const uint64_t before = losses();
  Header found = header().read();
  if (found.page_tasks != 0 && found.id == shape_.id) {
    had_header_after_ = before;
  } else if (losses() == had_header_after_) {
    return std::nullopt;
  }
  return found;
}

LedgerPages::Header LedgerPages::read_own_header() {
  std::optional<Header> found = read_header_unless_erased();
  if (!found) throw_missing(fmt::format("the ledger {:?} that this handle opened", name_));
  return std::move(*found);
}

LedgerPages::OwnPage LedgerPages::own_page() {
  const std::scoped_lock lock(own_page_mutex_);
  return own_page_;
}

void LedgerPages::note_own(uint64_t number, const TaskPage& page) {
  const std::scoped_lock lock(own_page_mutex_);
  if (page.first_line() != 0) own_page_ = {number, page.first_line()};
}

void LedgerPages::check_not_erased() {
  const OwnPage own = own_page();
  if (own.line == 0 || page(own.number).read().first_line() != own.line) read_own_header();
}

void LedgerPages::check_own(uint64_t number, const TaskPage& page) {
  if (page.first_line() != 0 && own_page() == OwnPage{number, page.first_line()}) return;
  check_not_erased();
  note_own(number, page);
}

}  // namespace holdfast::core
