// Stands in for Spareline's one Triton kernel, python/spareline/state/digest_kernel.py. The kernel
// itself is tested in Triton's interpreter, and both are compared with the CPU's digest.

#include <cstdint>

#include "device.h"

namespace {

struct Tile {
  const void* address;
  int64_t length;
  uint64_t element_bytes : 3;
  uint64_t place : 61;
  uint64_t first_weight;
};

uint64_t scramble(uint64_t weight) {
  constexpr uint64_t kMultiplier = 0x5851F42D4C957F2D;
  weight *= kMultiplier;
  weight = (weight ^ (int64_t(weight) >> 29)) * kMultiplier;
  return (weight ^ (int64_t(weight) >> 32)) | 1;
}

int64_t element(const Tile& tile, int64_t index) {
  if (tile.element_bytes == 4) return static_cast<const int32_t*>(tile.address)[index];
  if (tile.element_bytes == 2) return static_cast<const int16_t*>(tile.address)[index];
  return static_cast<const int8_t*>(tile.address)[index];
}

}  // namespace

extern "C" void fakegpu_digest(cudaStream_t stream, const Tile* tiles, long count, uint64_t* total,
                               float* sums) {
  cudaLaunchKernel(nullptr, {}, {}, nullptr, 0, stream);
  fakegpu::enqueue(fakegpu::stream_of(stream), [=] {
    for (const Tile* tile = tiles; tile < tiles + count; tile++) {
      double sum = 0;
      for (int64_t index = 0; index < tile->length; index++) {
        uint64_t weight = tile->first_weight + 2 * index;
        if (sums) {
          weight = scramble(weight);
          sum += (int32_t(weight) < 0 ? -1 : 1) * static_cast<const float*>(tile->address)[index];
        }
        total[tile->place] += weight * element(*tile, index);
      }
      if (sums) sums[4 * (tile - tiles)] = sum;
    }
  });
}
