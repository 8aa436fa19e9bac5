// The functions of NCCL that PyTorch calls. Each collective becomes sends and receives.

#include <c10/util/BFloat16.h>
#include <c10/util/Half.h>
#include <nccl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <cstdio>
#include <map>
#include <memory>
#include <mutex>
#include <optional>
#include <random>
#include <utility>

#include "communicator.h"
#include "kernel.h"
#include "switches.h"

using namespace fakegpu;

namespace {

constexpr long kPollUs = 50;

// The kernels of the calls since the outermost ncclGroupStart.
thread_local std::vector<Kernel> group;
thread_local int group_depth;

// The factors of the operators that ncclRedOpCreatePreMulSum has made.
std::mutex factors_mutex;
std::map<int, double> factors;
int next_operator = ncclNumOps;

// Adds one call's transfers to the kernel of its communicator (enqueue.cc, ncclEnqueueCheck).
ncclResult_t enqueue_call(const char* call, ncclComm_t handle, cudaStream_t stream,
                          const std::function<void(Kernel&)>& add) {
  if (!handle || !Communicator::of(handle).admits(call)) return ncclInvalidArgument;
  Communicator& communicator = Communicator::of(handle);
  if (communicator.is_aborted) return ncclInvalidUsage;
  if (ncclResult_t state = communicator.state) {
    if (state != ncclInProgress) return state;
    violation(call + std::string(" before the previous call has ended"));
    return ncclInvalidArgument;
  }
  ncclGroupStart();
  if (group.empty() || group.back().communicator != &communicator) {
    group.push_back({&communicator, stream_of(stream)});
  }
  add(group.back());
  return ncclGroupEnd();
}

// An empty collective is dropped (enqueue.cc, taskAppend). An empty send still connects, and its
// receive waits for it (p2pTaskAppend and addP2pToPlan; device/sendrecv.h, runRecv).
void add_transfer(Kernel& kernel, const Transfer& transfer) {
  if (transfer.bytes || transfer.kind == Transfer::kPointToPoint) {
    kernel.transfers.push_back(transfer);
  }
}

void add_send(Kernel& kernel, Transfer::Kind kind, int peer, const void* data, size_t bytes) {
  add_transfer(kernel, {Transfer::kSend, kind, peer, (char*)data, bytes});
}

void add_receive(Kernel& kernel, Transfer::Kind kind, int peer, void* data, size_t bytes) {
  add_transfer(kernel, {Transfer::kReceive, kind, peer, (char*)data, bytes});
}

// Sends `bytes` to each rank, from places that are `stride` apart.
void add_send_to_all(Kernel& kernel, Transfer::Kind kind, const void* data, size_t bytes,
                     size_t stride) {
  for (int peer = 0; peer < kernel.communicator->size; peer++) {
    add_send(kernel, kind, peer, static_cast<const char*>(data) + peer * stride, bytes);
  }
}

void add_receive_from_all(Kernel& kernel, Transfer::Kind kind, void* data, size_t bytes) {
  for (int peer = 0; peer < kernel.communicator->size; peer++) {
    add_receive(kernel, kind, peer, static_cast<char*>(data) + peer * bytes, bytes);
  }
}

// Receives `count` elements from each rank, and combines them along the ring, ending at `last`.
void add_reduction(Kernel& kernel, void* result, size_t count, ncclDataType_t type, ncclRedOp_t op,
                   int last) {
  if (is_dry()) return;
  Reduction reduction{type, op};
  if (op >= ncclNumOps) {
    std::lock_guard lock(factors_mutex);
    reduction = {type, ncclSum, factors.at(op)};
  }
  std::vector<int> order = kernel.communicator->ring;
  std::ranges::rotate(order, std::ranges::find(order, last) + 1);
  auto parts = std::make_shared<std::vector<char>>(order.size() * count * bytes_of(type));
  add_receive_from_all(kernel, Transfer::kCollective, parts->data(), count * bytes_of(type));
  kernel.reductions.push_back(
      [=] { reduce(reduction, parts->data(), count, order, static_cast<char*>(result)); });
}

Communicator* create(ncclComm_t* handle, const std::string& folder, int rank, int size,
                     bool is_blocking) {
  auto* communicator = new Communicator(folder, rank, size, is_blocking);
  *handle = reinterpret_cast<ncclComm_t>(communicator);
  return communicator;
}

ncclResult_t call_on(ncclComm_t handle, const char* call, ncclResult_t (Communicator::*method)()) {
  if (!handle) return ncclSuccess;
  Communicator& communicator = Communicator::of(handle);
  return communicator.admits(call) ? (communicator.*method)() : ncclInvalidArgument;
}

}  // namespace

extern "C" {

// Communicators

ncclResult_t ncclGetUniqueId(ncclUniqueId* id) {
  const char* root = getenv("FAKEGPU_DIR");
  snprintf(id->internal, sizeof id->internal, "%s/%d-%x", root ? root : "/dev/shm", getpid(),
           std::random_device()());
  return mkdir(id->internal, 0700) ? ncclSystemError : ncclSuccess;
}

ncclResult_t ncclCommInitRankConfig(ncclComm_t* handle, int size, ncclUniqueId id, int rank,
                                    ncclConfig_t* config) {
  return create(handle, id.internal, rank, size, !config || config->blocking != 0)->start();
}

ncclResult_t ncclCommInitRankScalable(ncclComm_t* handle, int size, int rank, int,
                                      ncclUniqueId* ids, ncclConfig_t* config) {
  return ncclCommInitRankConfig(handle, size, ids[0], rank, config);
}

// Spareline never splits a communicator, but the plain PyTorch that tests compare it with does.
ncclResult_t ncclCommSplit(ncclComm_t handle, int color, int key, ncclComm_t* child,
                           ncclConfig_t*) {
  Communicator& parent = Communicator::of(handle);
  const std::string topic = "split" + std::to_string(parent.splits++);
  std::vector<std::string> all;
  if (!parent.gather(topic, std::to_string(color) + " " + std::to_string(key), all)) {
    return ncclInternalError;
  }
  *child = nullptr;
  if (color == NCCL_SPLIT_NOCOLOR) return ncclSuccess;
  int rank = 0, size = 0;
  for (int peer = 0, its_color, its_key; peer < parent.size; peer++) {
    sscanf(all[peer].c_str(), "%d %d", &its_color, &its_key);
    size += its_color == color;
    rank += its_color == color && std::pair(its_key, peer) < std::pair(key, parent.rank);
  }
  const std::string folder = parent.folder + "/" + topic + "-color" + std::to_string(color);
  mkdir(folder.c_str(), 0700);
  return create(child, folder, rank, size, parent.is_blocking)->start();
}

ncclResult_t ncclCommGetAsyncError(ncclComm_t handle, ncclResult_t* state) {
  if (!handle || !Communicator::of(handle).admits(__func__)) return ncclInvalidArgument;
  *state = Communicator::of(handle).state;
  // PyTorch polls without a pause, which would starve a machine that runs many ranks.
  if (*state == ncclInProgress && !is_dry()) usleep(setting("POLL_US", kPollUs));
  return ncclSuccess;
}

const char* ncclGetLastError(ncclComm_t) { return last_error; }

ncclResult_t ncclCommRevoke(ncclComm_t handle, int) {
  return call_on(handle, __func__, &Communicator::revoke);
}

ncclResult_t ncclCommAbort(ncclComm_t handle) {
  return call_on(handle, __func__, &Communicator::abort);
}

ncclResult_t ncclCommFinalize(ncclComm_t handle) {
  return call_on(handle, __func__, &Communicator::finalize);
}

ncclResult_t ncclCommDestroy(ncclComm_t handle) {
  return call_on(handle, __func__, &Communicator::destroy);
}

ncclResult_t ncclCommCount(ncclComm_t handle, int* size) {
  *size = Communicator::of(handle).size;
  return ncclSuccess;
}

ncclResult_t ncclCommUserRank(ncclComm_t handle, int* rank) {
  *rank = Communicator::of(handle).rank;
  return ncclSuccess;
}

ncclResult_t ncclCommRegister(ncclComm_t, void* address, size_t, void** registration) {
  *registration = address;
  return ncclSuccess;
}

ncclResult_t ncclCommDeregister(ncclComm_t, void*) { return ncclSuccess; }

ncclResult_t ncclRedOpCreatePreMulSum(ncclRedOp_t* op, void* scalar, ncclDataType_t type,
                                      ncclScalarResidence_t residence, ncclComm_t) {
  if (residence != ncclScalarHostImmediate) return ncclInvalidUsage;
  std::lock_guard lock(factors_mutex);
  *op = ncclRedOp_t(next_operator++);
  factors[*op] = type == ncclFloat16    ? double(*static_cast<c10::Half*>(scalar))
                 : type == ncclBfloat16 ? double(*static_cast<c10::BFloat16*>(scalar))
                 : type == ncclFloat32  ? double(*static_cast<float*>(scalar))
                                        : *static_cast<double*>(scalar);
  return ncclSuccess;
}

ncclResult_t ncclRedOpDestroy(ncclRedOp_t op, ncclComm_t) {
  std::lock_guard lock(factors_mutex);
  factors.erase(op);
  return ncclSuccess;
}

// Operations

ncclResult_t ncclGroupStart() {
  group_depth++;
  return ncclSuccess;
}

ncclResult_t ncclGroupEnd() {
  if (group_depth == 0) return ncclInvalidUsage;
  if (--group_depth > 0) return ncclSuccess;
  ncclResult_t result = ncclSuccess;
  for (Kernel& kernel : std::exchange(group, {})) {
    if (!kernel.communicator->admits(__func__)) return ncclInvalidArgument;
    result = launch(std::move(kernel));
  }
  return result;
}

ncclResult_t ncclSend(const void* data, size_t count, ncclDataType_t type, int peer,
                      ncclComm_t handle, cudaStream_t stream) {
  return enqueue_call(__func__, handle, stream, [&](Kernel& kernel) {
    add_send(kernel, Transfer::kPointToPoint, peer, data, count * bytes_of(type));
  });
}

ncclResult_t ncclRecv(void* data, size_t count, ncclDataType_t type, int peer, ncclComm_t handle,
                      cudaStream_t stream) {
  return enqueue_call(__func__, handle, stream, [&](Kernel& kernel) {
    add_receive(kernel, Transfer::kPointToPoint, peer, data, count * bytes_of(type));
  });
}

ncclResult_t ncclAlltoAll(const void* from, void* to, size_t count, ncclDataType_t type,
                          ncclComm_t handle, cudaStream_t stream) {
  const size_t bytes = count * bytes_of(type);
  return enqueue_call(__func__, handle, stream, [&](Kernel& kernel) {
    add_send_to_all(kernel, Transfer::kPointToPoint, from, bytes, bytes);
    add_receive_from_all(kernel, Transfer::kPointToPoint, to, bytes);
  });
}

ncclResult_t ncclAllGather(const void* from, void* to, size_t count, ncclDataType_t type,
                           ncclComm_t handle, cudaStream_t stream) {
  return enqueue_call(__func__, handle, stream, [&](Kernel& kernel) {
    add_send_to_all(kernel, Transfer::kCollective, from, count * bytes_of(type), 0);
    add_receive_from_all(kernel, Transfer::kCollective, to, count * bytes_of(type));
  });
}

ncclResult_t ncclGather(const void* from, void* to, size_t count, ncclDataType_t type, int root,
                        ncclComm_t handle, cudaStream_t stream) {
  return enqueue_call(__func__, handle, stream, [&](Kernel& kernel) {
    add_send(kernel, Transfer::kPointToPoint, root, from, count * bytes_of(type));
    if (kernel.communicator->rank != root) return;
    add_receive_from_all(kernel, Transfer::kPointToPoint, to, count * bytes_of(type));
  });
}

ncclResult_t ncclBroadcast(const void* from, void* to, size_t count, ncclDataType_t type, int root,
                           ncclComm_t handle, cudaStream_t stream) {
  return enqueue_call(__func__, handle, stream, [&](Kernel& kernel) {
    if (kernel.communicator->rank == root) {
      add_send_to_all(kernel, Transfer::kCollective, from, count * bytes_of(type), 0);
    }
    add_receive(kernel, Transfer::kCollective, root, to, count * bytes_of(type));
  });
}

ncclResult_t ncclBcast(void* data, size_t count, ncclDataType_t type, int root, ncclComm_t handle,
                       cudaStream_t stream) {
  return ncclBroadcast(data, data, count, type, root, handle, stream);
}

// All ranks get the same bits, because in NCCL one rank finishes each element and passes it on
// (device/all_reduce.h).
ncclResult_t ncclAllReduce(const void* from, void* to, size_t count, ncclDataType_t type,
                           ncclRedOp_t op, ncclComm_t handle, cudaStream_t stream) {
  return enqueue_call(__func__, handle, stream, [&](Kernel& kernel) {
    add_send_to_all(kernel, Transfer::kCollective, from, count * bytes_of(type), 0);
    add_reduction(kernel, to, count, type, op, kernel.communicator->ring.back());
  });
}

ncclResult_t ncclReduceScatter(const void* from, void* to, size_t count, ncclDataType_t type,
                               ncclRedOp_t op, ncclComm_t handle, cudaStream_t stream) {
  const size_t bytes = count * bytes_of(type);
  return enqueue_call(__func__, handle, stream, [&](Kernel& kernel) {
    add_send_to_all(kernel, Transfer::kCollective, from, bytes, bytes);
    add_reduction(kernel, to, count, type, op, kernel.communicator->rank);
  });
}

ncclResult_t ncclReduce(const void* from, void* to, size_t count, ncclDataType_t type,
                        ncclRedOp_t op, int root, ncclComm_t handle, cudaStream_t stream) {
  return enqueue_call(__func__, handle, stream, [&](Kernel& kernel) {
    add_send(kernel, Transfer::kCollective, root, from, count * bytes_of(type));
    if (kernel.communicator->rank == root) add_reduction(kernel, to, count, type, op, root);
  });
}
}
