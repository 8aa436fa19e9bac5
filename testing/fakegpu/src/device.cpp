#include "device.h"

#include <unistd.h>

#include <atomic>
#include <condition_variable>
#include <deque>
#include <mutex>
#include <random>
#include <thread>
#include <vector>

#include "graph.h"
#include "switches.h"

namespace fakegpu {
namespace {

using Lock = std::unique_lock<std::mutex>;

constexpr long kSlowKernelUs = 1000;

// Streams that share a hardware queue start their work in the order in which it was issued. So work
// that must wait holds up all that was issued after it (CUDA C++ Programming Guide,
// CUDA_DEVICE_MAX_CONNECTIONS: "false dependencies").
struct HardwareQueue {
  long issued = 0;
  long started = 0;
};

struct Work {
  std::function<void()> run;
  std::shared_ptr<Mark> waits_for;
  std::shared_ptr<Mark> reaches;
  long place_in_queue = 0;
};

}  // namespace

struct Stream {
  int device = 0;
  int priority = 0;
  HardwareQueue* queue = nullptr;
  std::deque<Work> work;
  std::condition_variable has_work;
  long issued = 0;
  long finished = 0;
};

namespace {

struct Devices {
  std::mutex mutex;
  std::condition_variable progress;
  Stream default_streams[kDevicesMax];
  std::vector<Stream*> used;
  std::vector<HardwareQueue> queues = std::vector<HardwareQueue>(setting("QUEUES"));
  std::atomic<cudaError_t> error = cudaSuccess;
  std::atomic<bool> is_off = false;
};

// Never destroyed, because the streams' threads outlive `main`.
Devices& devices() {
  static auto& all = *new Devices;
  return all;
}

// A test that sets FAKEGPU_QUEUES for its children must not get those queues itself.
[[maybe_unused]] const Devices& made_at_start = devices();

// CUDA promises no timing, so these delays only choose among orders that a real device may take.
class Delays {
 public:
  explicit Delays(unsigned seed)
      : random_(seed),
        jitter_us_(setting("JITTER_US")),
        lag_us_(random_() % 3 == 0 ? setting("LAG_US") : 0) {}

  void before_kernel() {
    long us = lag_us_ + fault("gpu-slow", kSlowKernelUs).value_or(0);
    if (jitter_us_ && random_() % 4 == 0) us += random_() % jitter_us_;
    if (us) usleep(us);
    while (devices().is_off || fault("gpu-hang")) usleep(10'000);
  }

 private:
  std::mt19937 random_;
  long jitter_us_;
  long lag_us_;
};

bool may_start(const Stream& stream, const Work& work) {
  const bool is_first_in_queue = !stream.queue || stream.queue->started == work.place_in_queue;
  return is_first_in_queue && (!work.waits_for || work.waits_for->is_reached);
}

void serve(Stream* stream, unsigned seed) {
  Delays delays(seed);
  Lock lock(devices().mutex);
  while (true) {
    stream->has_work.wait(lock, [&] { return !stream->work.empty(); });
    Work work = std::move(stream->work.front());
    stream->work.pop_front();
    devices().progress.wait(lock, [&] { return may_start(*stream, work); });
    if (stream->queue) {
      stream->queue->started++;
      devices().progress.notify_all();
    }
    if (work.run) {
      lock.unlock();
      delays.before_kernel();
      if (context_error() == cudaSuccess) work.run();
      work.run = nullptr;
      lock.lock();
    }
    stream->finished++;
    if (work.reaches) {
      *work.reaches = {true, std::chrono::steady_clock::now()};
      devices().progress.notify_all();
    }
  }
}

void issue(Stream* stream, Work work) {
  if (is_dry()) {
    if (work.reaches) work.reaches->is_reached = true;
    return;
  }
  auto& all = devices();
  Lock lock(all.mutex);
  if (stream->issued++ == 0) {
    // The driver's mapping of streams to queues is not documented.
    if (!all.queues.empty()) stream->queue = &all.queues[all.used.size() % all.queues.size()];
    all.used.push_back(stream);
    std::thread(serve, stream, setting("SEED", getpid()) + all.used.size()).detach();
  }
  if (stream->queue) work.place_in_queue = stream->queue->issued++;
  stream->work.push_back(std::move(work));
  stream->has_work.notify_one();
}

}  // namespace

Caller& caller() {
  thread_local Caller current;
  return current;
}

Stream* create_stream(int priority) {
  // PyTorch hands out the 32 streams of a pool in turn (c10/cuda/CUDAStream.h). With WRAPPED, all
  // streams of normal priority are one, as if the pool had come round to it every time.
  static Stream* wrapped[kDevicesMax];
  Lock lock(devices().mutex);
  Stream* fresh = nullptr;
  Stream*& stream = priority == 0 && setting("WRAPPED") ? wrapped[caller().device] : fresh;
  if (!stream) stream = new Stream{.device = caller().device, .priority = priority};
  return stream;
}

Stream* stream_of(cudaStream_t handle) {
  if (handle && handle != cudaStreamLegacy && handle != cudaStreamPerThread) {
    return reinterpret_cast<Stream*>(handle);
  }
  Stream& stream = devices().default_streams[caller().device];
  stream.device = caller().device;
  return &stream;
}

int priority_of(const Stream* stream) { return stream->priority; }

bool is_idle(const Stream* stream) {
  Lock lock(devices().mutex);
  return stream->finished == stream->issued;
}

long streams_used() {
  Lock lock(devices().mutex);
  return devices().used.size();
}

void enqueue(Stream* stream, std::function<void()> work) {
  if (is_capturing(stream)) {
    capture(stream, [work] { return work; });
  } else {
    issue(stream, {.run = std::move(work)});
  }
}

std::shared_ptr<Mark> record(Stream* stream) {
  auto mark = std::make_shared<Mark>();
  if (!capture_record(stream, mark)) issue(stream, {.reaches = mark});
  return mark;
}

void wait_on_stream(Stream* stream, std::shared_ptr<Mark> mark) {
  if (!capture_wait(stream, mark)) issue(stream, {.waits_for = std::move(mark)});
}

bool is_reached(const std::shared_ptr<Mark>& mark) {
  Lock lock(devices().mutex);
  return !mark || mark->is_reached;
}

void synchronize(const std::shared_ptr<Mark>& mark) {
  caller().synchronizations++;
  Lock lock(devices().mutex);
  devices().progress.wait(lock, [&] { return !mark || mark->is_reached; });
}

void synchronize(Stream* stream) { synchronize(record(stream)); }

void synchronize_device() {
  Lock lock(devices().mutex);
  const std::vector<Stream*> streams = devices().used;
  lock.unlock();
  std::vector<std::shared_ptr<Mark>> marks;
  for (Stream* stream : streams) {
    if (stream->device == caller().device) marks.push_back(record(stream));
  }
  for (const auto& mark : marks) synchronize(mark);
}

void ruin_context(cudaError_t error) {
  cudaError_t sound = cudaSuccess;
  devices().error.compare_exchange_strong(sound, error);
}

cudaError_t context_error() {
  if (fault("gpu-ruined")) ruin_context(cudaErrorIllegalAddress);
  return devices().error;
}

void power_off() { devices().is_off = true; }

}  // namespace fakegpu
