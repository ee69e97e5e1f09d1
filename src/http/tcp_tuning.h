// TCP options that depend on the length of a link. Internal to this module. journal/data-path.md has the measurements.
//
// BBR paces packets with timers. On a very short link that halves the rate of a stream and doubles its CPU time, so
// such a link uses Reno, which every process may select. A socket that has once run BBR keeps its pacing, so every
// socket starts with Reno, and returns to BBR if its handshake was slow. Any other default of the system is left alone.
#pragma once

namespace fta::http {

// Call before connect(2) or listen(2).
void tune_new_socket(int descriptor);

// Call on both ends, after the TCP handshake.
void tune_connection(int descriptor);

}  // namespace fta::http
