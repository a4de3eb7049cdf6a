#include "recipes/upload_notes.h"

#include <algorithm>
#include <charconv>

#include "recipes/hidden_keys.h"
#include "recipes/uploads.h"

namespace holdfast::core {
namespace {

constexpr Duration kNoteRenewal = std::chrono::seconds(1);
constexpr std::string_view kNoteFolder = "uploading/";

NoteSlot note_slot(Client& client, Rank rank) {
  return {client, hidden_key("", fmt::format("{}{}", kNoteFolder, rank.value))};
}

Rank own_slot(Client& client) {
  if (const std::optional<Member> self = client.member()) return self->rank;
  return {static_cast<uint32_t>(client.random() % client.crew()->size())};
}

// An empty slot has no key.
void remove_upload_notes(NoteSlot& slot, absl::FunctionRef<bool(const UploadNote&)> goes) {
  for (; std::ranges::any_of(*slot, goes); slot.read()) {
    std::vector<UploadNote> rest = *slot;
    std::erase_if(rest, goes);
    if (rest.empty() ? slot.erase() : slot.replace(std::move(rest))) return;
  }
}

}  // namespace

NoteKeeper::NoteKeeper(Client& client, std::string array)
    : client_(client),
      slot_(note_slot(client, own_slot(client))),
      note_{.array = std::move(array), .owner = client.self()} {}

// A collector may have removed the note. It is then written again, for the chunks that follow.
void NoteKeeper::keep(uint64_t upload, uint64_t chunks) {
  if (upload == note_.upload && client_.now() - renewed_ < kNoteRenewal) return;
  const uint64_t before = std::exchange(note_.upload, upload);
  note_.chunks = chunks;
  ++note_.renewals;
  slot_.update([&](std::vector<UploadNote>& notes) {
    std::erase_if(notes, [&](const UploadNote& note) { return note.upload == before; });
    notes.push_back(note_);
    return true;
  });
  renewed_ = client_.now();
}

void NoteKeeper::remove() {
  remove_upload_notes(slot_, [&](const UploadNote& note) { return note.upload == note_.upload; });
}

bool UploadCollector::look() {
  has_silent_writer_ = false;
  const CrewPtr crew = client_.crew();
  Rank rank = client_.member().value().rank;
  if (!crew->works(rank)) return false;
  do {
    look_at(rank);
    rank = {(rank.value + 1) % crew->size()};
  } while (!crew->works(rank));
  if (crew->job() != Generation{1} && is_first_at_work(*crew)) look_beyond_job(crew->size());
  return has_silent_writer_;
}

bool UploadCollector::is_first_at_work(const Crew& crew) {
  Rank first;
  while (!crew.works(first)) first = first.next();
  return first == client_.member().value().rank;
}

// A snapshot of a larger job has slots that no rank of this one looks at.
void UploadCollector::look_beyond_job(uint32_t size) {
  if (has_looked_beyond_) return;
  const std::string prefix = hidden_key("", kNoteFolder);
  for (const std::string& key : client_.keys_with(prefix)) {
    Rank slot;
    std::from_chars(key.data() + prefix.size(), key.data() + key.size(), slot.value);
    if (slot.value >= size) look_at(slot);
  }
  has_looked_beyond_ = true;
}

size_t UploadCollector::look_at(Rank slot) {
  NoteSlot record = note_slot(client_, slot);
  const std::vector<UploadNote> notes = record.read();
  const Time now = client_.now();
  std::map<uint64_t, Sighting> seen;
  size_t abandoned = 0;
  for (const UploadNote& note : notes) {
    Sighting sighting = sightings_[slot].try_emplace(note.upload).first->second;
    if (sighting.renewals != note.renewals) sighting = {note.renewals, now};
    seen[note.upload] = sighting;
    // A rank that is only suspended may still be writing, and then renews its note.
    const CrewPtr crew = client_.crew();
    const bool is_down = crew->has_stopped(note.owner);
    const Duration patience = is_down ? std::min(patience_, kPatienceWithSilent) : patience_;
    if (!crew->has_died(note.owner) && now - sighting.since < patience) {
      has_silent_writer_ |= is_down;
      continue;
    }
    Uploads(client_, note.array).abandon(note.upload, note.chunks);
    remove_upload_notes(record, [&](const UploadNote& other) {
      return other.upload == note.upload && other.renewals == note.renewals;
    });
    ++abandoned;
  }
  sightings_.erase(slot);
  if (!seen.empty()) sightings_[slot] = std::move(seen);
  return abandoned;
}

}  // namespace holdfast::core
