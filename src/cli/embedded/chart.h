// One panel of an SVG picture, drawn in its own units.
#pragma once

#include <string>
#include <string_view>
#include <vector>

namespace harrow {

struct Point {
  double x = 0;
  double y = 0;
};

// Both axes start at 0.
struct Axis {
  std::string title;
  double most = 1;
};

class Chart {
 public:
  // In pixels. Charts are stacked, each kHeight below the last.
  static constexpr double kWidth = 1100, kHeight = 370;

  Chart(std::string_view title, Axis across, Axis up);

  void line(Point from, Point to, std::string_view colour, double thickness);
  void area(const std::vector<Point>& outline, std::string_view colour);
  void dot(Point at, double radius, std::string_view colour);
  void label(Point at, std::string_view text);

  // Adds an entry to the legend, on the right.
  void key(std::string_view colour, std::string_view meaning);

  // Text is written as it is, so it must have no markup.
  static std::string picture(std::string_view heading, const std::vector<Chart>& charts);

 private:
  Point to_pixels(Point point) const;
  void draw_axes();
  void write(Point pixels, std::string_view anchor, std::string_view text);

  Axis across_;
  Axis up_;
  int keys_ = 0;
  std::string svg_;
};

}  // namespace harrow
