// An NCCL communicator: how it starts, connects and ends. Its ranks share a folder.
//
// The sources that are cited are those of NCCL 2.30.
#pragma once

#include <nccl.h>

#include <atomic>
#include <functional>
#include <set>
#include <string>
#include <vector>

namespace fakegpu {

class Communicator {
 public:
  Communicator(std::string folder, int rank, int size, bool is_blocking);

  static Communicator& of(ncclComm_t handle) { return *reinterpret_cast<Communicator*>(handle); }
  // How many have been created and not yet freed.
  static long live();

  // Waits for all ranks, over the hosts' network, and takes device memory (init.cc).
  ncclResult_t start();
  // Makes the connections that a kernel is the first to need. The hosts at both ends must do that,
  // so the launch waits for them (group.cc, transport.cc).
  ncclResult_t connect(const std::vector<std::pair<std::string, std::string>>& ends);
  // Gives every rank's `text` to every rank, over the hosts' network.
  bool gather(const std::string& topic, const std::string& text, std::vector<std::string>& all);

  // Runs the host's part of a call. A non-blocking communicator starts a thread for each, and is
  // `ncclInProgress` until that ends (group.cc, ncclGroupEndInternal).
  ncclResult_t run(std::function<ncclResult_t()> job);
  // Waits for a condition. Returns false if the abort flag was set first.
  bool spin_until(const std::function<bool()>& condition);

  // Sets the abort flag, and waits until the host's jobs and the kernels have ended. The
  // communicator then refuses operations, but may still be asked for its error (init.cc).
  ncclResult_t revoke();
  // The same, and then it frees the communicator.
  ncclResult_t abort();
  ncclResult_t finalize();
  ncclResult_t destroy();

  // Whether a call may go on. "Make sure no thread is calling any NCCL operations while calling
  // ncclCommAbort" (the manual, "Fault Tolerance"). The real one would read freed memory.
  bool admits(const char* call);

  const std::string folder;
  const int rank;
  const int size;
  const bool is_blocking;
  // The process of each rank.
  std::vector<int> pids;
  // The order in which a reduction passes through the ranks. NCCL chooses it from the topology and
  // the algorithm (graph/search.cc), so another communicator may add in another order.
  std::vector<int> ring;
  // How many messages have gone to and come from each rank.
  std::vector<long> sent, received;
  int splits = 0;

  std::atomic<ncclResult_t> state = ncclSuccess;
  std::atomic<bool> is_aborted = false;
  // Kernels that have been launched and have not ended.
  std::atomic<int> kernels = 0;

 private:
  enum class Life { kAlive, kBeingFreed, kFreed };

  bool pause(long ms);
  bool get_past_connect_faults();
  void wait_until_quiet();

  const int device_;
  void* buffers_ = nullptr;
  std::set<std::string> connected_;
  std::atomic<int> jobs_ = 0;
  std::atomic<Life> life_ = Life::kAlive;
  std::atomic<bool> has_reported_misuse_ = false;
};

// Makes a file appear whole.
void publish(const std::string& path, const void* data, size_t bytes);
bool exists(const std::string& path);

// The text of `ncclGetLastError`.
extern std::atomic<const char*> last_error;

}  // namespace fakegpu
