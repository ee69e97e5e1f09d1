// Loopback ports for a local cluster.
#pragma once

#include <memory>
#include <vector>

#include "common/result.h"

namespace fta::launcher {

// A claim on consecutive ports that other launchers respect. It consists of bound abstract sockets, and lasts for as
// long as any process has inherited them, so that a killed node's port is still free when the node restarts.
class PortReservation {
 public:
  // Claims `count` unused ports outside the ephemeral range; from `preferred_port` on if those are unused.
  static Result<std::unique_ptr<PortReservation>> reserve(int count, int preferred_port);
  // Returns nullptr unless these very ports are unused.
  static std::unique_ptr<PortReservation> try_reserve(int first_port, int count);
  ~PortReservation();

  int get_first_port() const { return first_port_; }
  const std::vector<int>& get_descriptors() const { return descriptors_; }

 private:
  int first_port_ = 0;
  std::vector<int> descriptors_;
};

}  // namespace fta::launcher
