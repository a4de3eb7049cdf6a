#include <fmt/format.h>

#include <algorithm>
#include <cmath>

#include "testing/harness/chaos/report/report.h"

namespace holdfast::harness {
namespace {

constexpr double kWidth = 900;
constexpr double kLeft = 64;
constexpr double kRight = kWidth - 24;
constexpr double kTop = 92;
constexpr double kPanelHeight = 84;
constexpr double kPanelStep = kPanelHeight + 38;

// A step function: each value holds from its time, in seconds, until the next.
struct Panel {
  std::string_view title;
  std::string_view colour;
  std::vector<std::pair<double, double>> steps;
};

double seconds(Duration duration) { return milliseconds(duration) / 1e3; }

// The least round number that is at least `value`.
double round_up(double value, std::initializer_list<double> leads) {
  if (value <= 0) return 1;
  const double decade = std::pow(10, std::floor(std::log10(value)));
  for (const double lead : leads) {
    if (lead * decade >= value) return lead * decade;
  }
  return 10 * decade;
}

std::vector<Panel> panels_of(const Report& report) {
  std::vector<Panel> panels = {{"Calls answered a second", "#1f6fb2"},
                               {"Slowest call on a healthy rank, ms", "#c2410c"},
                               {"Copies that are up, % of full", "#15803d"},
                               {"Repair, MB a second", "#7e22ce"}};
  const double step = seconds(report.plan.tick());
  for (double at = 0; const Tick& tick : report.timeline.ticks) {
    panels[0].steps.emplace_back(at, static_cast<double>(tick.calls) / step);
    panels[1].steps.emplace_back(at, milliseconds(tick.slowest));
    panels[3].steps.emplace_back(at, static_cast<double>(tick.repair_bytes) / step / 1e6);
    at += step;
  }
  const double full =
      static_cast<double>(report.script.copies) * report.script.view->layout().size();
  for (const ViewNote& view : report.timeline.views) {
    panels[2].steps.emplace_back(seconds(view.at), 100 * static_cast<double>(view.copies) / full);
  }
  return panels;
}

// Only numbers, our own words and faults as to_string prints them reach the picture, so nothing
// needs escaping.
class Picture {
 public:
  explicit Picture(double length) : length_(length) {}

  void text(double x, double y, std::string_view style, std::string_view words) {
    body_ += fmt::format("<text x='{:.1f}' y='{:.1f}' {}>{}</text>\n", x, y, style, words);
  }

  void line(double x, double y, std::string_view course, std::string_view style) {
    body_ += fmt::format("<path d='M{:.1f} {:.1f}{}' {}/>\n", x, y, course, style);
  }

  void panel(const Panel& panel, double top) {
    double highest = 0;
    for (const auto& [at, value] : panel.steps) highest = std::max(highest, value);
    highest = round_up(highest, {1, 2, 3, 4, 5, 6, 8});
    const auto y_of = [&](double value) { return top + kPanelHeight * (1 - value / highest); };
    text(kLeft, top - 8, fmt::format("font-weight='bold' fill='{}'", panel.colour), panel.title);
    for (const double level : {0.0, highest / 2, highest}) {
      line(kLeft, y_of(level), fmt::format("H{}", kRight), "stroke='#ddd'");
      text(kLeft - 6, y_of(level) + 4, "text-anchor='end'", fmt::format("{:.7g}", level));
    }
    if (panel.steps.empty()) return;
    std::string course;
    for (const auto& [at, value] : panel.steps) {
      course += fmt::format("H{:.1f}V{:.1f}", x_of(at), y_of(value));
    }
    line(kLeft, y_of(panel.steps[0].second), fmt::format("{}H{}", course, kRight),
         fmt::format("fill='none' stroke='{}' stroke-width='1.6'", panel.colour));
  }

  void fault(const Fault& fault, double label_y, double bottom) {
    const double x = x_of(seconds(fault.at));
    const double end = x_of(seconds(fault.at + fault.length));
    line(x, label_y - 10, fmt::format("V{}H{:.1f}V{}Z", bottom, end, label_y - 10),
         "fill='#dc2626' fill-opacity='0.06' stroke='#dc2626' stroke-dasharray='3 3'");
    text(x + 4, label_y, "fill='#dc2626'", to_string(fault));
  }

  void axis(double bottom) {
    const double step = round_up(length_ / 12, {1, 2, 5});
    for (int mark = 0; mark * step <= length_; ++mark) {
      text(x_of(mark * step), bottom + 18, "text-anchor='middle'",
           fmt::format("{:.7g} s", mark * step));
    }
  }

  [[nodiscard]] std::string finish(double height) const {
    return fmt::format(
        "<svg xmlns='http://www.w3.org/2000/svg' width='{0}' height='{1}' viewBox='0 0 {0} {1}' "
        "font-family='sans-serif' font-size='12' fill='#333'>\n"
        "<rect width='{0}' height='{1}' fill='white'/>\n{2}</svg>\n",
        kWidth, height, body_);
  }

 private:
  [[nodiscard]] double x_of(double at) const {
    return kLeft + (kRight - kLeft) * std::clamp(at / length_, 0.0, 1.0);
  }

  double length_;
  std::string body_;
};

}  // namespace

std::string to_svg(const Report& report) {
  Picture picture(report.plan.seconds);
  const std::vector<Panel> panels = panels_of(report);
  const double bottom = kTop + kPanelStep * static_cast<double>(panels.size() - 1) + kPanelHeight;
  picture.text(kLeft, 24, "font-size='15' font-weight='bold'",
               fmt::format("{} ranks on {} nodes: stall {}, {} errors on healthy ranks, {}",
                           report.plan.shape.ranks(), report.plan.shape.nodes,
                           to_text(report.verdict.stall), report.verdict.healthy_errors,
                           report.verdict.ok() ? "every promise kept" : "A PROMISE BROKEN"));
  for (int index = 0; const PlannedFault& planned : report.script.faults) {
    picture.fault(planned.fault, 48 + 14 * (index++ % 2), bottom);
  }
  for (int index = 0; const Panel& panel : panels)
    picture.panel(panel, kTop + kPanelStep * index++);
  picture.axis(bottom);
  return picture.finish(bottom + 32);
}

}  // namespace holdfast::harness
