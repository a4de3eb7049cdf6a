#include "flood.h"

#include <algorithm>
#include <cmath>
#include <numeric>
#include <stdexcept>

namespace tidewater {
namespace {

constexpr double kGravity = 9.81;
constexpr double kCellMetres = 10;
constexpr double kStepSeconds = 0.5;
constexpr double kDryMetres = 1e-3;
constexpr double kLakeLevel = 1;

struct Cell {
  double ground;
  double depth;
};

// The next flow from `a` to `b`: the surface's slope drives it, and friction holds it back.
double next_flow(double flow, Cell a, Cell b, double roughness) {
  const double surface_a = a.ground + a.depth;
  const double surface_b = b.ground + b.depth;
  const double depth = std::max(surface_a, surface_b) - std::max(a.ground, b.ground);
  if (depth < kDryMetres) return 0;
  const double push = kGravity * depth * kStepSeconds * (surface_a - surface_b) / kCellMetres;
  const double drag = 1 + kStepSeconds * roughness * std::abs(flow) / (depth * depth);
  // A cell has four edges, so none may take more than a quarter of its water.
  const double most = kCellMetres / kStepSeconds / 4;
  return std::clamp((flow + push) / drag, -most * b.depth, most * a.depth);
}

}  // namespace

Flood::Flood(std::size_t side) : side_(side), fields_(3 * side * side) {
  for (std::size_t y = 0; y < side; ++y) {
    for (std::size_t x = 0; x < side; ++x) {
      fields_[y * side + x] = std::max(kLakeLevel - ground(x, y), 0.0);
    }
  }
}

Flood::Flood(std::span<const double> block)
    : side_(static_cast<std::size_t>(std::sqrt(block.size_bytes() / kBytesPerCell))),
      fields_(block.begin(), block.end()) {
  if (block.empty() || block.size_bytes() != side_ * side_ * kBytesPerCell) {
    throw std::invalid_argument("a state block does not hold a square grid");
  }
}

void Flood::advance(double inflow, double roughness) {
  const std::size_t cells = side_ * side_;
  double* const depth = fields_.data();
  double* const east = depth + cells;
  double* const south = east + cells;
  const auto cell = [&](std::size_t x, std::size_t y) {
    return Cell{ground(x, y), depth[y * side_ + x]};
  };
  for (std::size_t y = 0, i = 0; y < side_; ++y) {
    for (std::size_t x = 0; x < side_; ++x, ++i) {
      if (x + 1 < side_) east[i] = next_flow(east[i], cell(x, y), cell(x + 1, y), roughness);
      if (y + 1 < side_) south[i] = next_flow(south[i], cell(x, y), cell(x, y + 1), roughness);
    }
  }
  // The last column's and the last row's flows stay 0, which closes all four sides.
  for (std::size_t i = 0; i < cells; ++i) {
    const double entering = (i >= 1 ? east[i - 1] : 0) + (i >= side_ ? south[i - side_] : 0);
    depth[i] += kStepSeconds / kCellMetres * (entering - east[i] - south[i]);
  }
  for (std::size_t x = side_ * 2 / 5; x < side_ * 3 / 5; ++x) depth[x] += kStepSeconds * inflow;
}

double Flood::mean_depth() const {
  const auto depths = block().first(side_ * side_);
  return std::accumulate(depths.begin(), depths.end(), 0.0) / static_cast<double>(depths.size());
}

// The valley falls to the south, between banks.
double Flood::ground(std::size_t x, std::size_t y) const {
  const double scale = 1 / static_cast<double>(side_);
  const double across = static_cast<double>(x) * scale - 0.5;
  return 2 * (1 - static_cast<double>(y) * scale) + 12 * across * across;
}

}  // namespace tidewater
