#include "communicator.h"

#include <unistd.h>

#include <algorithm>
#include <cstdio>
#include <fstream>
#include <numeric>
#include <random>
#include <sstream>
#include <thread>
#include <utility>

#include "device.h"
#include "memory.h"
#include "switches.h"

namespace fakegpu {
namespace {

constexpr long kBuffersMb = 64;
constexpr long kSlowConnectMs = 5000;
constexpr int kPollMinUs = 100, kPollMaxUs = 5000;

std::atomic<long> live_count;

void trace(const char* what, const Communicator& communicator) {
  if (!setting("TRACE")) return;
  std::ostringstream text;
  text << what << " rank " << communicator.rank << " of " << communicator.size << " on device "
       << caller().device << ", blocking=" << communicator.is_blocking;
  note(text.str());
}

}  // namespace

std::atomic<const char*> last_error = "";

void publish(const std::string& path, const void* data, size_t bytes) {
  const std::string partial = path + "~";
  const bool is_written =
      std::ofstream(partial, std::ios::binary).write(static_cast<const char*>(data), bytes).good();
  if (!is_written || rename(partial.c_str(), path.c_str())) note("cannot write " + path);
}

bool exists(const std::string& path) { return access(path.c_str(), F_OK) == 0; }

Communicator::Communicator(std::string folder, int rank, int size, bool is_blocking)
    : folder(std::move(folder)),
      rank(rank),
      size(size),
      is_blocking(is_blocking),
      pids(size),
      ring(size),
      sent(size),
      received(size),
      device_(caller().device) {
  std::iota(ring.begin(), ring.end(), 0);
  std::shuffle(ring.begin(), ring.end(), std::mt19937(std::hash<std::string>()(this->folder)));
  live_count++;
}

long Communicator::live() { return live_count; }

ncclResult_t Communicator::start() {
  trace("init", *this);
  return run([this] {
    if (long error = setting("INIT_ERROR")) return ncclResult_t(error);
    if (!spin_until([] { return !setting("INIT_HANGS"); })) return ncclInternalError;
    if (!get_past_connect_faults()) return ncclInternalError;
    if (!is_dry()) {
      std::vector<std::string> all;
      if (!gather("pid", std::to_string(getpid()), all)) return ncclInternalError;
      std::ranges::transform(all, pids.begin(), [](auto& text) { return std::stoi(text); });
    }
    // NCCL calls CUDA itself, so the memory that PyTorch has cached is of no use to it (alloc.h).
    buffers_ = allocate(setting("COMM_MB", kBuffersMb) << 20, Place::kDevice);
    if (!buffers_) {
      last_error = "Cuda failure 2 'out of memory'";
      return ncclUnhandledCudaError;
    }
    return pause(setting("INIT_MS")) ? ncclSuccess : ncclInternalError;
  });
}

ncclResult_t Communicator::connect(const std::vector<std::pair<std::string, std::string>>& ends) {
  auto is_new = [&](const auto& end) { return !connected_.contains(end.first); };
  if (std::ranges::none_of(ends, is_new)) return ncclSuccess;
  if (!get_past_connect_faults()) return ncclInternalError;
  for (const auto& [ours, theirs] : ends) {
    if (connected_.insert(ours).second) publish(folder + "/" + ours, "", 0);
  }
  for (const auto& end : ends) {
    if (!spin_until([&] { return exists(folder + "/" + end.second); })) return ncclInternalError;
  }
  return pause(setting("CONNECT_MS")) ? ncclSuccess : ncclInternalError;
}

bool Communicator::gather(const std::string& topic, const std::string& text,
                          std::vector<std::string>& all) {
  auto path = [&](int of) { return folder + "/" + topic + "-" + std::to_string(of); };
  publish(path(rank), text.data(), text.size());
  for (int peer = 0; peer < size; peer++) {
    if (!spin_until([&] { return exists(path(peer)); })) return false;
    std::ifstream file(path(peer));
    std::getline(file, all.emplace_back());
  }
  return true;
}

ncclResult_t Communicator::run(std::function<ncclResult_t()> job) {
  jobs_++;
  if (is_blocking) {
    const ncclResult_t result = job();
    jobs_--;
    return result;
  }
  state = ncclInProgress;
  std::thread([this, job] {
    caller().device = device_;
    const ncclResult_t result = job();
    // A kernel may have reported an error meanwhile.
    ncclResult_t in_progress = ncclInProgress;
    state.compare_exchange_strong(in_progress, result);
    jobs_--;
  }).detach();
  return ncclInProgress;
}

// NCCL has no timeout. Its loops, on the host and on the device, look only at the abort flag
// (misc/socket.cc; device/prims_simple.h, checkAbort).
bool Communicator::spin_until(const std::function<bool()>& condition) {
  for (int us = kPollMinUs; !condition(); us = std::min(us + us / 4, kPollMaxUs)) {
    if (is_aborted || context_error() != cudaSuccess) return false;
    usleep(us);
  }
  return true;
}

ncclResult_t Communicator::revoke() {
  trace("revoke", *this);
  if (is_aborted.exchange(true)) return ncclInvalidArgument;
  while (jobs_) usleep(kPollMinUs);
  return run([this] {
    while (kernels && context_error() == cudaSuccess) usleep(kPollMaxUs);
    return ncclSuccess;
  });
}

ncclResult_t Communicator::abort() {
  trace("abort", *this);
  life_ = Life::kBeingFreed;
  is_aborted = true;
  wait_until_quiet();
  // Freeing its buffers calls cudaFree and cudaFreeHost (init.cc, commFree).
  const int previous = std::exchange(caller().device, device_);
  if (setting("ABORT_SYNCS", 1)) synchronize_device();
  caller().device = previous;
  usleep(1000 * setting("ABORT_MS"));
  return destroy();
}

ncclResult_t Communicator::finalize() {
  wait_until_quiet();
  return ncclSuccess;
}

// The object itself is kept, so that a later use is reported instead of crashing.
ncclResult_t Communicator::destroy() {
  life_ = Life::kBeingFreed;
  wait_until_quiet();
  if (buffers_) release(buffers_);
  life_ = Life::kFreed;
  live_count--;
  return ncclSuccess;
}

bool Communicator::admits(const char* call) {
  const Life life = life_;
  if (life != Life::kAlive && !has_reported_misuse_.exchange(true)) {
    violation(call + std::string(life == Life::kFreed ? " after" : " during") + " ncclCommAbort");
  }
  return life == Life::kAlive;
}

bool Communicator::pause(long ms) {
  const auto end = std::chrono::steady_clock::now() + std::chrono::milliseconds(ms);
  return spin_until([&] { return std::chrono::steady_clock::now() >= end; });
}

bool Communicator::get_past_connect_faults() {
  return spin_until([] { return !fault("connect-hang"); }) &&
         pause(fault("connect-slow", kSlowConnectMs).value_or(0));
}

// A kernel that has not started cannot see the abort flag, so this waits for all that is before it.
void Communicator::wait_until_quiet() {
  while (jobs_ || (kernels && context_error() == cudaSuccess)) usleep(kPollMinUs);
}

}  // namespace fakegpu
