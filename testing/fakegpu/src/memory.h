// Device memory and pinned memory. Both are host memory, so the CPU's operators can work on them.
#pragma once

#include <cstddef>
#include <optional>

namespace fakegpu {

enum class Place { kDevice, kPinned };

struct Allocation {
  size_t bytes;
  Place place;
  int device;
};

// Returns null if the device is full.
void* allocate(size_t bytes, Place place);
void release(void* address);
// Pins memory of the caller's for good.
void pin(void* address, size_t bytes);
// The allocation that contains an address. Pageable memory has none.
std::optional<Allocation> allocation_at(const void* address);

size_t allocated_bytes(Place place);
size_t capacity_bytes();
size_t free_bytes();

}  // namespace fakegpu
