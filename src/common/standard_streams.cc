#include "common/standard_streams.h"

#include <fcntl.h>
#include <unistd.h>

#include <cstdio>

#include "common/result.h"

namespace fta {

void reserve_standard_descriptors() {
  for (const int descriptor : {STDIN_FILENO, STDOUT_FILENO, STDERR_FILENO}) {
    if (::fcntl(descriptor, F_GETFD) != -1) continue;
    FTA_CHECK(::open("/dev/null", descriptor == STDIN_FILENO ? O_WRONLY : O_RDONLY) == descriptor);
  }
}

void print_diagnostic(std::string_view text) { std::fwrite(text.data(), 1, text.size(), stderr); }

}  // namespace fta
