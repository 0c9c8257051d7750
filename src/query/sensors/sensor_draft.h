// Guesses at what a person might declare about a series, for `weir sensors suggest` alone. No
// answer rests on them until someone has imported them.
#pragma once

#include <span>

#include "query/sensors/sensor.h"

namespace weir {

struct DraftSample {
  int64_t time_ns = 0;
  double value = 0;
};
using DraftSamples = std::span<const DraftSample>;  // in order of time

struct Draft {
  Sensor sensor;
  std::vector<std::string> notes;  // sentences about what the samples leave open
};

// Whether all the samples come at one pace, so that more of them would say nothing new.
bool is_steadily_polled(DraftSamples samples);
void draft_hold(DraftSamples samples, Draft& draft);

// Whether the values hardly ever fall, as with a meter's register. They may never have risen.
bool may_be_register(DraftSamples samples);
void draft_rests(DraftSamples samples, Draft& draft);
void draft_energy_max(DraftSamples samples, Draft& draft);
void draft_modulus(DraftSamples samples, Draft& draft);

// To a length that a person would have chosen, such as 15 minutes or 2 days.
Duration round_length_up(double length_ns);

// The value below which that share of them lie. There must be some.
double quantile(std::vector<double> values, double share);

}  // namespace weir
