// Protects a program from the state of its standard streams.
#pragma once

#include <string_view>

namespace fta {

// Occupies each closed standard descriptor, so that no file gets its number and, with it, the program's messages. Using
// such a stream still fails. Call it before any file is opened.
void reserve_standard_descriptors();

// Writes `text` to standard error. Unlike fmt::print it ignores a failure, which must not end the work.
void print_diagnostic(std::string_view text);

}  // namespace fta
