// The functions of the CUDA runtime that PyTorch calls. Preloading puts them before the real ones.
//
// A kernel's launch only counts: operators.cpp queues the effect of the whole operator.

#include <cuda.h>
#include <cuda_runtime_api.h>
#include <unistd.h>

#include <atomic>
#include <cstring>
#include <mutex>
#include <string>

#include "communicator.h"
#include "device.h"
#include "graph.h"
#include "memory.h"
#include "switches.h"

using namespace fakegpu;

namespace {

constexpr int kVersion = CUDART_VERSION;
constexpr int kMultiprocessors = 132;
constexpr int kThreadsPerBlock = 1024;

struct Totals {
  std::atomic<long> launches, synchronizations, pinnings, pinned_bytes, bytes_to_host, events;
} totals;

class Event {
 public:
  static Event& of(cudaEvent_t handle) { return *reinterpret_cast<Event*>(handle); }

  std::shared_ptr<Mark> mark() {
    std::lock_guard lock(mutex_);
    return mark_;
  }

  void set(std::shared_ptr<Mark> mark) {
    std::lock_guard lock(mutex_);
    mark_ = std::move(mark);
  }

 private:
  std::mutex mutex_;
  std::shared_ptr<Mark> mark_;
};

// The stream in `kernel<<<grid, block, bytes, stream>>>`, on its way to the launch.
thread_local cudaStream_t configured_stream;

cudaError_t count_launch(Stream* stream) {
  totals.launches++;
  caller().launches++;
  caller().stream = stream;
  return context_error();
}

cudaError_t count_synchronization() {
  totals.synchronizations++;
  return context_error();
}

// Once an operator has launched a kernel, all of its effect comes from the CPU's operator.
bool is_inside_emulated_operator() {
  const Caller& me = caller();
  return me.launches_before_operator >= 0 && me.launches > me.launches_before_operator;
}

cudaError_t allocate_into(void** address, size_t bytes, Place place) {
  if (cudaError_t error = context_error()) return error;
  *address = allocate(bytes, place);
  return *address ? cudaSuccess : cudaErrorMemoryAllocation;
}

int unsupported_driver_function() { return CUDA_ERROR_NOT_SUPPORTED; }

}  // namespace

extern "C" {

// Devices

cudaError_t cudaGetDeviceCount(int* count) {
  *count = setting("DEVICES", kDevicesMax);
  return cudaSuccess;
}

cudaError_t cudaGetDevice(int* device) {
  *device = caller().device;
  return cudaSuccess;
}

cudaError_t cudaSetDevice(int device) {
  if (device < 0 || device >= setting("DEVICES", kDevicesMax)) return cudaErrorInvalidDevice;
  caller().device = device;
  return cudaSuccess;
}

cudaError_t cudaDriverGetVersion(int* version) { return cudaRuntimeGetVersion(version); }

cudaError_t cudaRuntimeGetVersion(int* version) {
  *version = kVersion;
  return cudaSuccess;
}

cudaError_t cudaGetLastError() { return context_error(); }

cudaError_t cudaPeekAtLastError() { return context_error(); }

cudaError_t cudaGetDeviceProperties(cudaDeviceProp* properties, int device) {
  cudaDeviceProp& p = *properties = {};
  strcpy(p.name, "Fake H200");
  p.uuid.bytes[0] = device;
  p.major = 9;
  p.totalGlobalMem = capacity_bytes();
  p.l2CacheSize = 50 << 20;
  p.multiProcessorCount = kMultiprocessors;
  p.warpSize = 32;
  p.maxThreadsPerBlock = p.maxThreadsDim[0] = p.maxThreadsDim[1] = kThreadsPerBlock;
  p.maxThreadsDim[2] = 64;
  p.maxThreadsPerMultiProcessor = 2048;
  p.maxBlocksPerMultiProcessor = 32;
  p.regsPerMultiprocessor = p.regsPerBlock = 65536;
  p.maxGridSize[0] = INT32_MAX;
  p.maxGridSize[1] = p.maxGridSize[2] = 65535;
  p.sharedMemPerBlock = 48 << 10;
  p.sharedMemPerBlockOptin = p.sharedMemPerMultiprocessor = 227 << 10;
  return cudaSuccess;
}

cudaError_t cudaDeviceGetAttribute(int* value, cudaDeviceAttr attribute, int) {
  *value = attribute == cudaDevAttrMultiProcessorCount      ? kMultiprocessors
           : attribute == cudaDevAttrComputeCapabilityMajor ? 9
           : attribute == cudaDevAttrComputeCapabilityMinor ? 0
                                                            : kThreadsPerBlock;
  return cudaSuccess;
}

cudaError_t cudaDeviceCanAccessPeer(int* can, int, int) {
  *can = false;
  return cudaSuccess;
}

cudaError_t cudaDeviceSynchronize() {
  if (cudaError_t error = check_captures()) return error;
  synchronize_device();
  return count_synchronization();
}

// Memory

cudaError_t cudaMemGetInfo(size_t* free, size_t* total) {
  *free = free_bytes();
  *total = capacity_bytes();
  return cudaSuccess;
}

cudaError_t cudaMalloc(void** address, size_t bytes) {
  return allocate_into(address, bytes, Place::kDevice);
}

cudaError_t cudaHostAlloc(void** address, size_t bytes, unsigned) {
  totals.pinnings++;
  totals.pinned_bytes += bytes;
  return allocate_into(address, bytes, Place::kPinned);
}

cudaError_t cudaHostRegister(void* address, size_t bytes, unsigned) {
  totals.pinnings++;
  totals.pinned_bytes += bytes;
  pin(address, bytes);
  return cudaSuccess;
}

// It "may perform implicit synchronization" (CUDA Runtime API, cudaFree). Here it always does.
cudaError_t cudaFree(void* address) {
  if (!address) return cudaSuccess;
  synchronize_device();
  release(address);
  return count_synchronization();
}

cudaError_t cudaFreeHost(void* address) { return cudaFree(address); }

cudaError_t cudaPointerGetAttributes(cudaPointerAttributes* attributes, const void* address) {
  const auto allocation = allocation_at(address);
  *attributes = {.type = cudaMemoryTypeUnregistered, .device = cudaInvalidDeviceId};
  if (allocation) {
    const bool is_pinned = allocation->place == Place::kPinned;
    attributes->type = is_pinned ? cudaMemoryTypeHost : cudaMemoryTypeDevice;
    attributes->device = allocation->device;
  }
  return cudaSuccess;
}

// A pageable source is staged before the call returns, and a pageable target makes the call wait
// for the stream (CUDA Runtime API, "API synchronization behavior"). A graph keeps the address.
cudaError_t cudaMemcpyAsync(void* to, const void* from, size_t bytes, cudaMemcpyKind kind,
                            cudaStream_t handle) {
  Stream* stream = stream_of(handle);
  const bool is_to_pageable = !allocation_at(to);
  totals.launches++;
  if (kind == cudaMemcpyDeviceToHost) totals.bytes_to_host += bytes;
  if (is_dry() || is_inside_emulated_operator()) {
    if (is_to_pageable) memset(to, 0, bytes);
  } else if (allocation_at(from) || is_capturing(stream)) {
    enqueue(stream, [=] { memmove(to, from, bytes); });
  } else {
    const std::string staged(static_cast<const char*>(from), bytes);
    enqueue(stream, [=] { memcpy(to, staged.data(), bytes); });
  }
  return is_to_pageable ? cudaStreamSynchronize(handle) : context_error();
}

cudaError_t cudaMemsetAsync(void* to, int value, size_t bytes, cudaStream_t stream) {
  totals.launches++;
  if (!is_inside_emulated_operator()) enqueue(stream_of(stream), [=] { memset(to, value, bytes); });
  return context_error();
}

// Streams

cudaError_t cudaDeviceGetStreamPriorityRange(int* least, int* greatest) {
  *least = 0;
  *greatest = -5;
  return cudaSuccess;
}

cudaError_t cudaStreamCreateWithPriority(cudaStream_t* stream, unsigned, int priority) {
  *stream = reinterpret_cast<cudaStream_t>(create_stream(priority));
  return cudaSuccess;
}

cudaError_t cudaStreamGetPriority(cudaStream_t stream, int* priority) {
  *priority = priority_of(stream_of(stream));
  return cudaSuccess;
}

cudaError_t cudaStreamSynchronize(cudaStream_t stream) {
  if (cudaError_t error = check_captures(stream_of(stream))) return error;
  synchronize(stream_of(stream));
  return count_synchronization();
}

cudaError_t cudaStreamQuery(cudaStream_t stream) {
  if (cudaError_t error = check_captures(stream_of(stream))) return error;
  const bool is_ready = is_idle(stream_of(stream));
  if (cudaError_t error = context_error()) return error;
  return is_ready ? cudaSuccess : cudaErrorNotReady;
}

cudaError_t cudaStreamWaitEvent(cudaStream_t stream, cudaEvent_t event, unsigned) {
  wait_on_stream(stream_of(stream), Event::of(event).mark());
  return context_error();
}

// Events

cudaError_t cudaEventCreateWithFlags(cudaEvent_t* event, unsigned) {
  totals.events++;
  *event = reinterpret_cast<cudaEvent_t>(new Event);
  return cudaSuccess;
}

cudaError_t cudaEventDestroy(cudaEvent_t event) {
  totals.events--;
  delete &Event::of(event);
  return cudaSuccess;
}

cudaError_t cudaEventRecord(cudaEvent_t event, cudaStream_t stream) {
  Event::of(event).set(record(stream_of(stream)));
  return context_error();
}

cudaError_t cudaEventRecordWithFlags(cudaEvent_t event, cudaStream_t stream, unsigned) {
  return cudaEventRecord(event, stream);
}

cudaError_t cudaEventSynchronize(cudaEvent_t event) {
  if (cudaError_t error = check_captures(nullptr, Event::of(event).mark().get())) return error;
  synchronize(Event::of(event).mark());
  return count_synchronization();
}

cudaError_t cudaEventQuery(cudaEvent_t event) {
  if (cudaError_t error = check_captures(nullptr, Event::of(event).mark().get())) return error;
  const bool is_ready = is_reached(Event::of(event).mark());
  if (cudaError_t error = context_error()) return error;
  return is_ready ? cudaSuccess : cudaErrorNotReady;
}

cudaError_t cudaEventElapsedTime(float* ms, cudaEvent_t start, cudaEvent_t end) {
  const auto first = Event::of(start).mark(), second = Event::of(end).mark();
  if (!first || !second) return cudaErrorInvalidResourceHandle;
  if (!is_reached(first) || !is_reached(second)) return cudaErrorNotReady;
  *ms = std::chrono::duration<float, std::milli>(second->reached_at - first->reached_at).count();
  return cudaSuccess;
}

// Kernels

cudaError_t cudaLaunchKernel(const void*, dim3, dim3, void**, size_t, cudaStream_t stream) {
  return count_launch(stream_of(stream));
}

cudaError_t cudaLaunchKernelExC(const cudaLaunchConfig_t* config, const void*, void**) {
  return count_launch(stream_of(config->stream));
}

cudaError_t __cudaLaunchKernel(void*, dim3, dim3, void**, size_t, cudaStream_t stream) {
  return count_launch(stream_of(stream));
}

cudaError_t __cudaGetKernel(void** kernel, const void* function) {
  *kernel = const_cast<void*>(function);
  return cudaSuccess;
}

unsigned __cudaPushCallConfiguration(dim3, dim3, size_t, cudaStream_t stream) {
  configured_stream = stream;
  return 0;
}

cudaError_t __cudaPopCallConfiguration(dim3*, dim3*, size_t*, cudaStream_t* stream) {
  *stream = configured_stream;
  return cudaSuccess;
}

cudaError_t cudaFuncSetAttribute(const void*, cudaFuncAttribute, int) { return cudaSuccess; }

cudaError_t cudaFuncGetAttributes(cudaFuncAttributes* attributes, const void*) {
  *attributes = {};
  attributes->ptxVersion = attributes->binaryVersion = 90;
  attributes->maxThreadsPerBlock = kThreadsPerBlock;
  attributes->numRegs = 32;
  return cudaSuccess;
}

cudaError_t cudaOccupancyMaxActiveBlocksPerMultiprocessor(int* blocks, const void*, int, size_t) {
  *blocks = 2;
  return cudaSuccess;
}

cudaError_t cudaOccupancyMaxActiveBlocksPerMultiprocessorWithFlags(int* blocks, const void* kernel,
                                                                   int size, size_t bytes,
                                                                   unsigned) {
  return cudaOccupancyMaxActiveBlocksPerMultiprocessor(blocks, kernel, size, bytes);
}

// The little of the driver that PyTorch asks for

CUresult cuDevicePrimaryCtxGetState(CUdevice, unsigned* flags, int* is_active) {
  *flags = 0;
  *is_active = true;
  return CUDA_SUCCESS;
}

CUresult cuCtxGetCurrent(CUcontext* context) {
  *context = reinterpret_cast<CUcontext>(&totals);
  return CUDA_SUCCESS;
}

// Libraries signal through a peer's memory with these two. Nothing but the value ends the wait.

CUresult cuStreamWriteValue32(CUstream stream, CUdeviceptr address, cuuint32_t value, unsigned) {
  enqueue(stream_of(stream), [=] { *reinterpret_cast<std::atomic<cuuint32_t>*>(address) = value; });
  return CUDA_SUCCESS;
}

CUresult cuStreamWaitValue32(CUstream stream, CUdeviceptr address, cuuint32_t least, unsigned) {
  enqueue(stream_of(stream), [=] {
    while (*reinterpret_cast<std::atomic<cuuint32_t>*>(address) < least) usleep(200);
  });
  return CUDA_SUCCESS;
}

cudaError_t cudaGetDriverEntryPointByVersion(const char* name, void** function, unsigned,
                                             unsigned long long,
                                             cudaDriverEntryPointQueryResult* result) {
  *function = reinterpret_cast<void*>(unsupported_driver_function);
  if (!strcmp(name, "cuCtxGetCurrent")) *function = reinterpret_cast<void*>(cuCtxGetCurrent);
  if (!strcmp(name, "cuDevicePrimaryCtxGetState")) {
    *function = reinterpret_cast<void*>(cuDevicePrimaryCtxGetState);
  }
  if (result) *result = cudaDriverEntryPointSuccess;
  return cudaSuccess;
}

// cuBLAS. The Makefile generates its other functions.

int cublasCreate_v2(void** handle) {
  *handle = new char;
  return 0;
}

int cublasSetStream_v2(void*, cudaStream_t stream) {
  caller().stream = stream_of(stream);
  return 0;
}

int fakegpu_cublas() {
  count_launch(caller().stream);
  return 0;
}

// For site/fakegpu.py, which names the numbers.

void fakegpu_counts(long* out) {
  for (long count : {totals.launches.load(), totals.synchronizations.load(), totals.pinnings.load(),
                     totals.pinned_bytes.load(), totals.bytes_to_host.load()}) {
    *out++ = count;
  }
}

void fakegpu_resources(long* out) {
  for (long count : {streams_used(), totals.events.load(), Communicator::live(),
                     long(allocated_bytes(Place::kDevice)), long(allocated_bytes(Place::kPinned)),
                     violations()}) {
    *out++ = count;
  }
}

void fakegpu_sleep(cudaStream_t stream, long us) {
  enqueue(stream_of(stream), [=] { usleep(us); });
}
}
