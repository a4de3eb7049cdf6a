#pragma once

#include <filesystem>
#include <optional>
#include <string>
#include <vector>

#include "snapshot/series_entries.h"
#include "wire/saving.h"

// What a series shows of writes that its snapshots lack.
namespace holdfast::core {

// Only a sealed store takes no more writes, so only its snapshot can have them all.
bool is_sealed(const SeriesEntry& snapshot);
bool is_sealed(const std::filesystem::path& snapshot);
// A rank that returns lifts a seal, whose snapshot may be published by then. Call this for a store
// that takes writes in view `epoch`. Those of its earlier seals then no longer count as sealed.
void note_lifted_seals(const SavePlan& plan, Epoch epoch);

// The stores that hold a claim on the series, and have left no sealed snapshot there.
std::vector<Tenant> unsaved_tenants(const std::filesystem::path& series);
bool has_any_snapshot(const std::filesystem::path& series, const std::string& claim);
bool has_sealed_snapshot(const std::filesystem::path& series, const std::string& claim);
// For a store that has taken no write, and never will. It then does not count as unsaved.
void note_unwritten_claim(const SavePlan& plan);

// A start removes the claims of unsaved stores, and may then fail. So its own stands for them,
// until it has a sealed snapshot.
void note_unsaved_forerunner(const SavePlan& plan);
bool has_unsaved_forerunner(const std::filesystem::path& claim);

// Says which writes a job would lack if it went back to that snapshot, or started empty.
std::string what_is_missing(const std::optional<std::filesystem::path>& snapshot);

inline constexpr std::string_view kHowToGoBack =
    "To let a job go back by itself, set HOLDFAST_SNAPSHOT_EVERY";

}  // namespace holdfast::core
