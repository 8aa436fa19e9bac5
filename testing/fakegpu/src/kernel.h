// An NCCL kernel. It occupies its stream until its peers have come, or its communicator is aborted.
#pragma once

#include <nccl.h>

#include <functional>
#include <string>
#include <vector>

#include "communicator.h"
#include "device.h"

namespace fakegpu {

struct Transfer {
  enum Direction { kSend, kReceive } direction;
  // Collectives and point-to-point calls have separate connections.
  enum Kind { kCollective, kPointToPoint } kind;
  int peer;
  char* data;
  size_t bytes;
};

// All the calls on one communicator between ncclGroupStart and ncclGroupEnd (enqueue.cc).
struct Kernel {
  Communicator* communicator;
  Stream* stream;
  std::vector<Transfer> transfers;
  // What is computed from the received data.
  std::vector<std::function<void()>> reductions;
};

ncclResult_t launch(Kernel kernel);

struct Reduction {
  ncclDataType_t type;
  ncclRedOp_t op;
  // Every input is multiplied by this first.
  double factor = 1;
};

size_t bytes_of(ncclDataType_t type);

// `parts` has `count` elements from each rank, by rank. They are combined in the given order.
void reduce(const Reduction& reduction, const char* parts, size_t count,
            const std::vector<int>& order, char* result);

}  // namespace fakegpu
