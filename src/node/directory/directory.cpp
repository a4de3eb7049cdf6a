#include "node/directory/directory.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <atomic>
#include <cerrno>
#include <filesystem>
#include <ranges>

#include "base/checksum.h"
#include "base/errors.h"
#include "node/directory/file_claim.h"
#include "node/runtime/address.h"
#include "node/runtime/descriptor.h"
#include "wire/codec.h"

namespace holdfast::core {
namespace {

constexpr const char* kMeetingFile = "holdfast.meeting";
constexpr const char* kJobFile = "holdfast.job";
constexpr std::string_view kFormat = "holdfast 2\n";
constexpr size_t kMaxFileBytes = size_t{16} << 10;
constexpr size_t kMaxFurtherContacts = 32;
constexpr size_t kMaxJobsRemembered = 16;
constexpr size_t kMaxFailureBytes = 2000;
constexpr int kMaxRevisions = 100;

std::string collector_file(Rank rank) { return fmt::format("{}.{}", kMeetingFile, rank.value); }

// The record goes inside a Value, for its checksum.
template <class Record>
std::string seal(const Record& record) {
  return std::string(kFormat) + encode(encode_value(record));
}

// Nothing unless the checksum is right.
std::optional<Value> contents_of(std::string_view bytes) {
  if (!bytes.starts_with(kFormat)) return std::nullopt;
  return decode<Value>(bytes.substr(kFormat.size()));
}

template <class Record>
std::optional<Record> unseal(std::string_view bytes) {
  const std::optional<Value> value = contents_of(bytes);
  return value ? decode_value<Record>(*value) : std::nullopt;
}

// A directory may still have the record of a job that an earlier release ran there.
struct EarlierContact {
  Rank rank;
  Address address;
  bool up = false;
  Incarnation incarnation;
  HOLDFAST_FIELDS(rank, address, up, incarnation)
};
struct EarlierRecord {
  Secret secret{};
  std::string host;
  std::vector<EarlierContact> contacts;
  bool finished = false;
  std::optional<JobIdentity> identity;
  std::vector<Secret> finished_before;
  HOLDFAST_FIELDS(secret, host, contacts, finished, identity, finished_before)
};

std::optional<JobRecord> from_earlier_release(const Value& sealed) {
  // That of commit 3d83c52e lacks only the wire's version.
  if (auto job = decode<JobRecord>(std::string(sealed.bytes()) + encode(uint32_t{0}))) return job;
  const std::optional<EarlierRecord> old = decode_value<EarlierRecord>(sealed);
  if (!old) return std::nullopt;
  JobRecord job{old->secret, old->host, {}, old->finished, old->identity, old->finished_before};
  job.wire_version = 0;
  for (const EarlierContact& each : old->contacts) {
    job.contacts.push_back({each.rank, each.address, each.up, each.incarnation});
  }
  return job;
}

Descriptor open_path(const char* path, int flags) {
  return Descriptor::of_file(TEMP_FAILURE_RETRY(open(path, flags | O_CLOEXEC, 0600)));
}

// An NFS client remembers for up to a minute that a name is missing, unless its directory is
// opened.
Descriptor open_afresh(const std::filesystem::path& directory) {
  const auto open = [&] { return open_path(directory.c_str(), O_RDONLY | O_DIRECTORY); };
  Descriptor opened = open();
  if (opened || errno != ENOENT || !directory.has_relative_path()) return opened;
  open_afresh(directory.parent_path());
  return open();
}

// NFS may give our files another owner, such as `nobody`. A file of our own shows which.
bool is_mapped_owner(const std::string& directory, const struct stat& file) {
  static std::atomic<uint64_t> known = 0;  // So a process that polls makes one such file.
  const uint64_t owner = hash_of(fmt::format("{} {} {}", directory, file.st_dev, file.st_uid));
  if (known == owner) return true;
  const std::string path = fmt::format("{}/.holdfast.owner.{:x}", directory, random_number());
  Descriptor probe = open_path(path.c_str(), O_WRONLY | O_CREAT | O_EXCL);
  struct stat own {};
  const bool is_ours = probe && fstat(probe.get(), &own) == 0 && own.st_uid == file.st_uid;
  probe.reset();
  unlink(path.c_str());
  if (is_ours) known = owner;
  return is_ours;
}

// Those of `candidates` on the nodes that `listed` leaves out. The domains take turns, those with
// the fewest listed nodes first.
std::vector<Rank> ranks_of_other_nodes(const View& view, std::span<const Contact> listed,
                                       std::span<const Rank> candidates) {
  const Layout& layout = view.layout();
  std::vector<bool> has_node(layout.node_count());
  std::vector<uint32_t> turns(layout.domain_count());
  const auto turn_of = [&](Rank rank) -> std::optional<uint32_t> {
    if (has_node[layout.node_of(rank).value]) return std::nullopt;
    has_node[layout.node_of(rank).value] = true;
    return turns[layout.domain_of(rank).value]++;
  };
  for (const Contact& contact : listed) {
    if (contact.up) turn_of(contact.rank);
  }
  std::vector<std::pair<uint32_t, Rank>> queue;
  for (const Rank rank : candidates) {
    if (const auto turn = turn_of(rank)) queue.emplace_back(*turn, rank);
  }
  std::ranges::sort(queue);
  const auto first = queue | std::views::take(kMaxFurtherContacts) | std::views::values;
  return {first.begin(), first.end()};
}

// By rank, whether some range counts on it.
std::vector<bool> ranks_with_copies(const View& view) {
  std::vector<bool> holds(view.layout().size());
  for (RangeId id; id.value < view.layout().size(); id = id.next()) {
    const auto note = [&](Member who) {
      if (!view.is_gone(who)) holds[who.rank.value] = true;
    };
    std::ranges::for_each(view.range(id).list(), note);
    std::ranges::for_each(view.range(id).reserves, note, &Reserve::member);
  }
  return holds;
}

}  // namespace

Contact contact_of(const View& view, Rank rank) {
  const RankState& state = view.state(rank);
  return {rank, state.address, true, state.incarnation, state.listener};
}

SaveState save_state_of(const View& view) {
  const SavePlan& plan = view.plan();
  if (!plan.series.saves_itself()) return {};
  SaveState state{plan.series.directory, plan.lineage.launch, view.epoch(), view.last_save(),
                  view.restoring()};
  state.last.failure.resize(std::min(state.last.failure.size(), kMaxFailureBytes));
  return state;
}

// An even sample of the ranks that are up shows whether most of the job has died. It can miss a
// small domain, which may be all that survives, so further contacts cover those. A suspended holder
// may survive too, even one that is taken for dead, as a firewall refuses connections as well.
JobRecord record_of(const Secret& secret, const View& view) {
  JobRecord record{.secret = secret, .host = host_name(), .finished = view.closing()};
  if (view.plan().series.saves_itself()) record.saving = save_state_of(view);
  const auto add = [&](Rank rank, bool is_in_sample) {
    record.contacts.push_back(contact_of(view, rank));
    record.contacts.back().up = is_in_sample;
  };
  std::vector<Rank> up;
  for (Rank rank; rank.value < view.layout().size(); rank = rank.next()) {
    if (view.is_up(rank)) up.push_back(rank);
  }
  const size_t count = std::min(up.size(), kMaxContacts);
  for (size_t index = 0; index < count; ++index) add(up[index * up.size() / count], true);
  const std::vector<bool> has_copies = ranks_with_copies(view);
  std::vector<Rank> further = up;
  for (const Rank rank : view.suspended()) {
    if (record.contacts.size() >= kMaxContacts) {
      if (has_copies[rank.value]) further.push_back(rank);
    } else if (has_copies[rank.value] || view.state(rank).standing == Standing::kSilent) {
      add(rank, false);
    }
  }
  for (const Rank rank : ranks_of_other_nodes(view, record.contacts, further)) add(rank, false);
  return record;
}

std::optional<Meeting> Directory::read_meeting(Names names) const {
  const std::optional<Value> sealed = contents_of(read_file(kMeetingFile, names));
  std::optional<Meeting> meeting = sealed ? decode_value<Meeting>(*sealed) : std::nullopt;
  if (!sealed || (meeting && meeting->wire_version == kWireVersion)) return meeting;
  return Meeting{.failure =
                     "its rank 0 runs another version of Holdfast; use the same one on every node"};
}

std::optional<JobRecord> Directory::read_job() const {
  const std::optional<Value> sealed = contents_of(read_file(kJobFile, Names::kRefresh));
  std::optional<JobRecord> job = sealed ? decode_value<JobRecord>(*sealed) : std::nullopt;
  if (sealed && !job) job = from_earlier_release(*sealed);
  if (job || !sealed) return job;
  throw StartError(
      fmt::format("{:?} is of another version of Holdfast, whose job may still be running; if it "
                  "has ended, remove that file, and otherwise choose another HOLDFAST_DIR",
                  job_path()));
}

void Directory::create() const {
  std::error_code ignored;
  std::filesystem::create_directories(path_, ignored);
}

void Directory::write(const Meeting& meeting) const { write_file(kMeetingFile, seal(meeting)); }
void Directory::write(const JobRecord& job) const { write_file(kJobFile, seal(job)); }

void Directory::publish(const Meeting& meeting) const {
  replace_meeting_if(meeting, [] { return true; });
}

void Directory::update(const Meeting& meeting) const {
  replace_meeting_if(meeting, [&] { return has_meeting(meeting.secret); });
}

bool Directory::has_meeting(const Secret& meeting) const {
  const std::optional<Meeting> published = read_meeting();
  return published && published->secret == meeting;
}

void Directory::replace_meeting_if(const Meeting& meeting, absl::FunctionRef<bool()> holds) const {
  for (int count = 0; count < kMaxRevisions; ++count) {
    if (path_.empty() || !holds() || replace_if(kMeetingFile, seal(meeting), holds)) return;
  }
  errno = EBUSY;
  fail("write", kMeetingFile);
}

bool Directory::revise_job(Revision revise, const std::optional<Secret>& meeting) const {
  const auto has_right = [&] { return !meeting || has_meeting(*meeting); };
  for (int count = 0; count < kMaxRevisions; ++count) {
    if (!has_right()) return false;
    const std::optional<JobRecord> old = read_job();
    std::optional<JobRecord> job = revise(old);
    if (!job) return false;
    if (old) {
      std::vector<Secret>& before = job->finished_before = old->finished_before;
      if (old->finished && old->secret != job->secret) before.insert(before.begin(), old->secret);
      before.resize(std::min(before.size(), kMaxJobsRemembered));
      job->unsaved_before = before;
      std::erase_if(job->unsaved_before, [&](const Secret& each) { return old->has_saved(each); });
    }
    if (path_.empty() || job == old) return true;
    if (replace_if(kJobFile, seal(*job), [&] { return read_job() == old && has_right(); })) {
      return true;
    }
  }
  errno = EBUSY;
  fail("write", kJobFile);
}

// False unless `holds()` under the claim, and that has lasted.
bool Directory::replace_if(const char* name, const std::string& bytes,
                           absl::FunctionRef<bool()> holds) const {
  try {
    FileClaim claim(job_path());
    create_file(claim.draft(), name, bytes);
    claim.acquire();
    if (!holds()) return false;
    // NFS may report a rename as failed when it has only repeated it.
    return claim.commit_as(path_ + "/" + name) || read_file(name, Names::kRefresh) == bytes;
  } catch (const std::filesystem::filesystem_error& error) {
    errno = error.code().value();
    fail("write", name);
  }
}

void Directory::remove_meeting() const {
  if (!path_.empty()) unlink((path_ + "/" + kMeetingFile).c_str());
}

std::optional<Meeting> Directory::read_collector(Rank rank, Names names) const {
  return unseal<Meeting>(read_file(collector_file(rank).c_str(), names));
}
void Directory::write_collector(Rank rank, const Meeting& meeting) const {
  write_file(collector_file(rank).c_str(), seal(meeting));
}
void Directory::remove_collector(Rank rank) const {
  if (!path_.empty()) unlink((path_ + "/" + collector_file(rank)).c_str());
}

std::string Directory::job_path() const { return path_ + "/" + kJobFile; }

std::string Directory::read_file(const char* name, Names names) const {
  if (path_.empty()) return {};
  const std::string path = path_ + "/" + name;
  const Descriptor directory = names == Names::kRefresh ? open_afresh(path_) : Descriptor();
  const Descriptor file = directory || names == Names::kAreFresh
                              ? Descriptor::of_file(open_to_read(AT_FDCWD, path.c_str()))
                              : Descriptor();
  if (!file && (errno == ENOENT || errno == ESTALE)) return {};
  struct stat status {};
  if (!file && errno == EACCES) {
    const bool is_seen = stat(path.c_str(), &status) == 0 || stat(path_.c_str(), &status) == 0;
    if (is_seen && status.st_uid != geteuid()) {
      throw StartError(fmt::format(
          "only user {} can use the job in {:?}, and this is user {}; run as its owner. Other "
          "accounts may have `holdfast events` and `holdfast status --members`",
          status.st_uid, path_, geteuid()));
    }
    errno = EACCES;
  }
  if (!file || fstat(file.get(), &status) != 0) fail("read", name);
  if (status.st_uid != geteuid() && !is_mapped_owner(path_, status)) {
    throw StartError(
        fmt::format("{:?} belongs to user {}, not to this one ({}); run as that user, or give this "
                    "job a HOLDFAST_DIR of its own",
                    path, status.st_uid, geteuid()));
  }
  std::string bytes(kMaxFileBytes, '\0');
  const ssize_t count = TEMP_FAILURE_RETRY(read(file.get(), bytes.data(), bytes.size()));
  if (count < 0 && errno != ESTALE) fail("read", name);
  bytes.resize(std::max<ssize_t>(count, 0));
  return bytes;
}

void Directory::write_file(const char* name, const std::string& bytes) const {
  if (path_.empty()) return;
  create();
  const std::string draft = fmt::format("{}/.{}.{:x}", path_, name, random_number());
  create_file(draft, name, bytes);
  if (rename(draft.c_str(), (path_ + "/" + name).c_str()) != 0) discard(draft, name);
}

void Directory::create_file(const std::string& draft, const char* name,
                            const std::string& bytes) const {
  const Descriptor file = open_path(draft.c_str(), O_WRONLY | O_CREAT | O_EXCL);
  if (!file) fail("write", name);
  errno = ENOSPC;  // The cause of a short write, which sets no error.
  // On NFS a full quota shows only when the bytes are synced.
  const bool whole = TEMP_FAILURE_RETRY(::write(file.get(), bytes.data(), bytes.size())) ==
                         static_cast<ssize_t>(bytes.size()) &&
                     TEMP_FAILURE_RETRY(fsync(file.get())) == 0;
  if (!whole) discard(draft, name);
}

void Directory::discard(const std::string& draft, const char* name) const {
  const int error = errno;
  unlink(draft.c_str());
  errno = error;
  fail("write", name);
}

void Directory::fail(const char* action, const char* name) const {
  const std::string cause = error_text(errno);
  throw StartError(
      fmt::format("cannot {} {:?} ({}); set HOLDFAST_DIR to a directory that every rank can read "
                  "and write",
                  action, path_ + "/" + name, cause));
}

}  // namespace holdfast::core
