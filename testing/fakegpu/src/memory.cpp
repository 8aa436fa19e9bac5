#include "memory.h"

#include <sys/mman.h>

#include <algorithm>
#include <cstring>
#include <map>
#include <mutex>

#include "device.h"
#include "switches.h"

namespace fakegpu {
namespace {

constexpr long kCapacityMb = 140 << 10;
// Vector instructions may read a little past the end of a tensor.
constexpr size_t kPaddingBytes = 4096;
// Filling all of a large allocation would make the host pay for pages that are never used.
constexpr size_t kFilledBytesMax = 2 << 20;

struct Memory {
  std::recursive_mutex mutex;
  std::map<char*, Allocation> allocations;
  std::map<Place, size_t> bytes;
  // What the process held when something else took the rest of the device.
  std::optional<size_t> held_when_filled;
};

Memory& memory() {
  static auto& all = *new Memory;
  return all;
}

}  // namespace

void* allocate(size_t bytes, Place place) {
  std::lock_guard lock(memory().mutex);
  if (place == Place::kDevice && bytes > free_bytes()) return nullptr;
  void* address = mmap(nullptr, bytes + kPaddingBytes, PROT_READ | PROT_WRITE,
                       MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0);
  if (address == MAP_FAILED) return nullptr;
  // "The memory is not cleared" (CUDA Runtime API, cudaMalloc). These bytes read as NaNs.
  if (!is_dry()) memset(address, 0xff, std::min(bytes, kFilledBytesMax));
  memory().allocations[static_cast<char*>(address)] = {bytes, place, caller().device};
  memory().bytes[place] += bytes;
  return address;
}

void release(void* address) {
  std::lock_guard lock(memory().mutex);
  free_bytes();  // Notes that the device has been filled, while this allocation still counts.
  auto node = memory().allocations.extract(static_cast<char*>(address));
  if (!node) return violation("cudaFree of an address that cudaMalloc did not return");
  munmap(address, node.mapped().bytes + kPaddingBytes);
  memory().bytes[node.mapped().place] -= node.mapped().bytes;
}

void pin(void* address, size_t bytes) {
  std::lock_guard lock(memory().mutex);
  if (allocation_at(address)) return violation("cudaHostRegister of memory that is pinned");
  memory().allocations[static_cast<char*>(address)] = {bytes, Place::kPinned, caller().device};
  memory().bytes[Place::kPinned] += bytes;
}

std::optional<Allocation> allocation_at(const void* address) {
  auto* byte = static_cast<char*>(const_cast<void*>(address));
  std::lock_guard lock(memory().mutex);
  auto next = memory().allocations.upper_bound(byte);
  if (next == memory().allocations.begin()) return std::nullopt;
  const auto& [start, allocation] = *std::prev(next);
  if (byte >= start + allocation.bytes) return std::nullopt;
  return allocation;
}

size_t allocated_bytes(Place place) {
  std::lock_guard lock(memory().mutex);
  return memory().bytes[place];
}

size_t capacity_bytes() { return size_t(setting("MEMORY_MB", kCapacityMb)) << 20; }

size_t free_bytes() {
  std::lock_guard lock(memory().mutex);
  const size_t held = allocated_bytes(Place::kDevice);
  auto& limit = memory().held_when_filled;
  limit = fault("gpu-full") ? std::optional(limit.value_or(held)) : std::nullopt;
  return std::max(limit.value_or(capacity_bytes()), held) - held;
}

}  // namespace fakegpu
