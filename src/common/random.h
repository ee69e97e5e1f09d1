#pragma once

#include <string>

namespace fta {

// Returns 128 bits from the system's cryptographic generator, as 32 hexadecimal digits.
std::string generate_random_id();

// Returns a uniform number in [0, 1), for jitter. Not for secrets.
double draw_fraction();

}  // namespace fta
