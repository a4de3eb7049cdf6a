#pragma once

#include <cstddef>
#include <span>
#include <vector>

namespace tidewater {

// Water in a square valley with closed sides, under the local inertial form of the shallow-water
// equations. The same inputs give the same bits.
class Flood {
 public:
  // A lake at rest on a grid that is `side` cells wide.
  explicit Flood(std::size_t side);
  // From what block() returned. Throws std::invalid_argument if it has another shape.
  explicit Flood(std::span<const double> block);

  // Advances by half a second, in which the river brings `inflow` metres a second to its cells.
  void advance(double inflow, double roughness);

  [[nodiscard]] std::span<const double> block() const { return fields_; }
  [[nodiscard]] double mean_depth() const;

  static constexpr std::size_t kBytesPerCell = 3 * sizeof(double);

 private:
  [[nodiscard]] double ground(std::size_t x, std::size_t y) const;

  std::size_t side_;
  std::vector<double> fields_;  // Depth, then the flow across each cell's east and south edges.
};

}  // namespace tidewater
