// Streams, events and hardware queues. Each stream is a thread that runs its work in order.
#pragma once

#include <cuda_runtime_api.h>

#include <chrono>
#include <functional>
#include <memory>

namespace fakegpu {

constexpr int kDevicesMax = 16;

struct Stream;

// A place in a stream's work. Each `cudaEventRecord` makes a new one, and a wait refers to the one
// that the event had when the wait was called (CUDA Runtime API, cudaEventRecord).
struct Mark {
  bool is_reached = false;
  std::chrono::steady_clock::time_point reached_at;
};

// What the calling thread has asked of the device.
struct Caller {
  int device = 0;
  long launches = 0;
  long synchronizations = 0;
  // The stream of its last launch.
  Stream* stream = nullptr;
  // The value of `launches` when the PyTorch operator that it is inside began, or else -1.
  long launches_before_operator = -1;
};
Caller& caller();

Stream* create_stream(int priority);
// The null stream is the default stream of the calling thread's device.
Stream* stream_of(cudaStream_t handle);
int priority_of(const Stream* stream);
bool is_idle(const Stream* stream);
// How many streams have ever had work.
long streams_used();

// These return at once. The stream does it later.
void enqueue(Stream* stream, std::function<void()> work);
std::shared_ptr<Mark> record(Stream* stream);
void wait_on_stream(Stream* stream, std::shared_ptr<Mark> mark);

bool is_reached(const std::shared_ptr<Mark>& mark);

// These block the calling thread, and nothing interrupts them.
void synchronize(const std::shared_ptr<Mark>& mark);
void synchronize(Stream* stream);
void synchronize_device();

// After a device-side assert or an illegal address, no more kernels run, and every call returns
// that error until the process ends (CUDA Runtime API, cudaErrorAssert).
void ruin_context(cudaError_t error);
cudaError_t context_error();

// No stream starts anything after this. It is for the end of the process.
void power_off();

}  // namespace fakegpu
