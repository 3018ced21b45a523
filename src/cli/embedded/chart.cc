#include "cli/embedded/chart.h"

#include <fmt/format.h>

#include <cmath>

namespace harrow {
namespace {

// The plotted part of a chart, and the room for a picture's heading.
constexpr double kLeft = 70, kRight = 880, kTop = 40, kBottom = 320;
constexpr double kHeadingHeight = 40;

// 1, 2 or 5 times a power of ten, for at most eight ticks.
double tick_spacing(double most) {
  const double power = std::pow(10, std::floor(std::log10(most / 8)));
  for (double factor : {1, 2, 5}) {
    if (most <= 8 * factor * power) return factor * power;
  }
  return 10 * power;
}

}  // namespace

Chart::Chart(std::string_view title, Axis across, Axis up)
    : across_(std::move(across)), up_(std::move(up)) {
  svg_ +=
      fmt::format(R"(<text x="{}" y="{}" font-weight="bold">{}</text>)", kLeft, kTop - 14, title);
  draw_axes();
}

Point Chart::to_pixels(Point point) const {
  return {std::lerp(kLeft, kRight, point.x / across_.most),
          std::lerp(kBottom, kTop, point.y / up_.most)};
}

void Chart::draw_axes() {
  for (double y = 0; y <= up_.most; y += tick_spacing(up_.most)) {
    line({0, y}, {across_.most, y}, "#e4e4e4", 1);
    write({kLeft - 8, to_pixels({0, y}).y + 4}, "end", fmt::format("{:g}", y));
  }
  for (double x = 0; x <= across_.most; x += tick_spacing(across_.most)) {
    write({to_pixels({x, 0}).x, kBottom + 18}, "middle", fmt::format("{:g}", x));
  }
  write({(kLeft + kRight) / 2, kBottom + 38}, "middle", across_.title);
  svg_ += R"svg(<g transform="rotate(-90)">)svg";
  write({-(kTop + kBottom) / 2, kLeft - 48}, "middle", up_.title);
  svg_ += "</g>\n";
}

void Chart::write(Point pixels, std::string_view anchor, std::string_view text) {
  svg_ += fmt::format("<text x=\"{:.1f}\" y=\"{:.1f}\" text-anchor=\"{}\">{}</text>\n", pixels.x,
                      pixels.y, anchor, text);
}

void Chart::line(Point from, Point to, std::string_view colour, double thickness) {
  from = to_pixels(from);
  to = to_pixels(to);
  svg_ += fmt::format(
      "<path d=\"M{:.1f} {:.1f} {:.1f} {:.1f}\" stroke=\"{}\" stroke-width=\"{:.2g}\"/>\n", from.x,
      from.y, to.x, to.y, colour, thickness);
}

void Chart::area(const std::vector<Point>& outline, std::string_view colour) {
  svg_ += fmt::format(R"(<polygon fill="{}" points=")", colour);
  for (Point point : outline) {
    svg_ += fmt::format("{:.1f},{:.1f} ", to_pixels(point).x, to_pixels(point).y);
  }
  svg_ += "\"/>\n";
}

void Chart::dot(Point at, double radius, std::string_view colour) {
  at = to_pixels(at);
  svg_ += fmt::format("<circle cx=\"{:.1f}\" cy=\"{:.1f}\" r=\"{:.1f}\" fill=\"{}\"/>\n", at.x,
                      at.y, radius, colour);
}

void Chart::label(Point at, std::string_view text) {
  at = to_pixels(at);
  write({at.x + 4, at.y - 4}, "start", text);
}

void Chart::key(std::string_view colour, std::string_view meaning) {
  const Point corner{kRight + 20, kTop + 22 * keys_++};
  svg_ += fmt::format(R"(<rect x="{}" y="{}" width="12" height="12" fill="{}"/>)", corner.x,
                      corner.y, colour);
  write({corner.x + 18, corner.y + 11}, "start", meaning);
}

std::string Chart::picture(std::string_view heading, const std::vector<Chart>& charts) {
  std::string svg = fmt::format(
      R"(<svg xmlns="http://www.w3.org/2000/svg" width="{0}" height="{1}" viewBox="0 0 {0} {1}" font-family="sans-serif" font-size="13">
<rect width="{0}" height="{1}" fill="white"/>
<text x="{2}" y="28" font-size="16">{3}</text>
)",
      kWidth, kHeadingHeight + charts.size() * kHeight, kLeft, heading);
  for (std::size_t i = 0; i < charts.size(); ++i) {
    svg += fmt::format("<g transform=\"translate(0 {})\">\n{}</g>\n", kHeadingHeight + i * kHeight,
                       charts[i].svg_);
  }
  return svg + "</svg>\n";
}

}  // namespace harrow
