// CUDA graphs. A capturing stream notes its work instead of doing it, and a launch issues that
// work.
//
// The source is the CUDA C++ Programming Guide, "Creating a Graph Using Stream Capture".
#pragma once

#include <cuda_runtime_api.h>

#include <functional>
#include <memory>

#include "device.h"

namespace fakegpu {

// It is called at each launch of its graph, on the launching thread, and gives the kernel to run.
using Node = std::function<std::function<void()>()>;

bool is_capturing(Stream* stream);

// Each of these returns whether a capture has taken the call.
bool capture(Stream* stream, Node node);
bool capture_record(Stream* stream, const std::shared_ptr<Mark>& mark);
bool capture_wait(Stream* stream, const std::shared_ptr<Mark>& mark);

// For a call that asks about work or waits for it. It fails, and ruins the capture, if that work is
// being captured, or if the capture's mode forbids this thread such calls.
cudaError_t check_captures(Stream* stream = nullptr, const Mark* mark = nullptr);

}  // namespace fakegpu
