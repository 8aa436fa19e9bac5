#include "graph.h"

#include <map>
#include <mutex>
#include <set>
#include <thread>
#include <utility>
#include <vector>

namespace fakegpu {
namespace {

struct Step {
  Stream* stream;
  Node node;
  std::shared_ptr<Mark> waits_for, reaches;
};

struct Graph {
  unsigned long long id;
  Stream* origin;
  cudaStreamCaptureMode mode;
  std::thread::id thread = std::this_thread::get_id();
  std::vector<Step> steps;
  std::set<const Mark*> marks;
  bool is_ruined = false;
};

struct Captures {
  std::mutex mutex;
  std::map<Stream*, Graph*> by_stream;
  // A graph's branches run on streams of the driver's.
  std::map<Stream*, Stream*> branches;
  unsigned long long count = 0;
};

Captures& captures() {
  static auto& all = *new Captures;
  return all;
}

thread_local cudaStreamCaptureMode thread_mode = cudaStreamCaptureModeGlobal;

Graph* graph_of(Stream* stream) {
  const auto found = captures().by_stream.find(stream);
  return found == captures().by_stream.end() ? nullptr : found->second;
}

Graph* graph_of(const Mark* mark) {
  for (auto [_, graph] : captures().by_stream) {
    if (graph->marks.count(mark)) return graph;
  }
  return nullptr;
}

// CUDA Runtime API, cudaThreadExchangeStreamCaptureMode.
bool forbids_unsafe_calls(const Graph& graph) {
  if (thread_mode == cudaStreamCaptureModeRelaxed) return false;
  if (graph.thread == std::this_thread::get_id()) return graph.mode != cudaStreamCaptureModeRelaxed;
  return graph.mode == cudaStreamCaptureModeGlobal && thread_mode == cudaStreamCaptureModeGlobal;
}

// Whether the origin has waited for all kernels of the other streams.
bool is_joined(const Graph& graph) {
  std::set<Stream*> awaited_streams = {graph.origin};
  std::set<const Mark*> awaited_marks;
  for (auto step = graph.steps.rbegin(); step != graph.steps.rend(); step++) {
    if (step->reaches && awaited_marks.count(step->reaches.get())) {
      awaited_streams.insert(step->stream);
    }
    if (awaited_streams.count(step->stream)) {
      awaited_marks.insert(step->waits_for.get());
    } else if (step->node) {
      return false;
    }
  }
  return true;
}

Stream* branch_for(Stream* captured) {
  std::lock_guard lock(captures().mutex);
  Stream*& branch = captures().branches[captured];
  // With WRAPPED, a stream of normal priority would be no new one.
  return branch = branch ? branch : create_stream(-1);
}

}  // namespace

bool is_capturing(Stream* stream) {
  std::lock_guard lock(captures().mutex);
  return graph_of(stream);
}

bool capture(Stream* stream, Node node) {
  std::lock_guard lock(captures().mutex);
  Graph* graph = graph_of(stream);
  if (graph) graph->steps.push_back({stream, std::move(node)});
  return graph;
}

bool capture_record(Stream* stream, const std::shared_ptr<Mark>& mark) {
  std::lock_guard lock(captures().mutex);
  Graph* graph = graph_of(stream);
  if (!graph) return false;
  graph->marks.insert(mark.get());
  graph->steps.push_back({.stream = stream, .reaches = mark});
  // Nothing will ever reach it, and nothing must wait for that after the capture.
  return mark->is_reached = true;
}

// A stream that waits for a captured event becomes a part of that capture.
bool capture_wait(Stream* stream, const std::shared_ptr<Mark>& mark) {
  std::lock_guard lock(captures().mutex);
  Graph *own = graph_of(stream), *of_mark = graph_of(mark.get());
  if (of_mark) {
    of_mark->is_ruined |= own && own != of_mark;
    captures().by_stream[stream] = of_mark;
    of_mark->steps.push_back({.stream = stream, .waits_for = mark});
  } else if (own) {
    own->is_ruined |= !is_reached(mark);
  }
  return own || of_mark;
}

cudaError_t check_captures(Stream* stream, const Mark* mark) {
  std::lock_guard lock(captures().mutex);
  for (auto [captured, graph] : captures().by_stream) {
    if (captured == stream || graph->marks.count(mark) || forbids_unsafe_calls(*graph)) {
      graph->is_ruined = true;
      return cudaErrorStreamCaptureUnsupported;
    }
  }
  return cudaSuccess;
}

}  // namespace fakegpu

using namespace fakegpu;

extern "C" {

cudaError_t cudaStreamBeginCapture(cudaStream_t handle, cudaStreamCaptureMode mode) {
  Stream* stream = stream_of(handle);
  std::lock_guard lock(captures().mutex);
  if (!handle) return cudaErrorStreamCaptureUnsupported;
  if (graph_of(stream)) return cudaErrorIllegalState;
  captures().by_stream[stream] = new Graph{++captures().count, stream, mode};
  return context_error();
}

cudaError_t cudaStreamEndCapture(cudaStream_t handle, cudaGraph_t* result) {
  std::lock_guard lock(captures().mutex);
  std::unique_ptr<Graph> graph(graph_of(stream_of(handle)));
  if (!graph) return cudaErrorIllegalState;
  std::erase_if(captures().by_stream, [&](auto each) { return each.second == graph.get(); });
  *result = nullptr;
  if (graph->is_ruined) return cudaErrorStreamCaptureInvalidated;
  if (!is_joined(*graph)) return cudaErrorStreamCaptureUnjoined;
  *result = reinterpret_cast<cudaGraph_t>(graph.release());
  return context_error();
}

cudaError_t cudaStreamGetCaptureInfo(cudaStream_t handle, cudaStreamCaptureStatus* status,
                                     unsigned long long* id, cudaGraph_t* result,
                                     const cudaGraphNode_t**, const cudaGraphEdgeData**,
                                     size_t* dependencies) {
  std::lock_guard lock(captures().mutex);
  Graph* graph = graph_of(stream_of(handle));
  *status = graph ? cudaStreamCaptureStatusActive : cudaStreamCaptureStatusNone;
  if (graph && id) *id = graph->id;
  if (graph && result) *result = reinterpret_cast<cudaGraph_t>(graph);
  if (dependencies) *dependencies = 0;
  return cudaSuccess;
}

cudaError_t cudaStreamIsCapturing(cudaStream_t stream, cudaStreamCaptureStatus* status) {
  return cudaStreamGetCaptureInfo(stream, status);
}

cudaError_t cudaThreadExchangeStreamCaptureMode(cudaStreamCaptureMode* mode) {
  std::swap(*mode, thread_mode);
  return cudaSuccess;
}

cudaError_t cudaGraphGetNodes(cudaGraph_t graph, cudaGraphNode_t*, size_t* count) {
  *count = reinterpret_cast<Graph*>(graph)->steps.size();
  return cudaSuccess;
}

cudaError_t cudaGraphInstantiate(cudaGraphExec_t* copy, cudaGraph_t graph, unsigned long long) {
  *copy = reinterpret_cast<cudaGraphExec_t>(new Graph(*reinterpret_cast<Graph*>(graph)));
  return cudaSuccess;
}

cudaError_t cudaGraphInstantiateWithFlags(cudaGraphExec_t* copy, cudaGraph_t graph,
                                          unsigned long long flags) {
  return cudaGraphInstantiate(copy, graph, flags);
}

cudaError_t cudaGraphDestroy(cudaGraph_t graph) {
  delete reinterpret_cast<Graph*>(graph);
  return cudaSuccess;
}

cudaError_t cudaGraphExecDestroy(cudaGraphExec_t graph) {
  return cudaGraphDestroy(reinterpret_cast<cudaGraph_t>(graph));
}

cudaError_t cudaGraphLaunch(cudaGraphExec_t handle, cudaStream_t origin) {
  const Graph& graph = *reinterpret_cast<Graph*>(handle);
  cudaLaunchKernel(nullptr, {}, {}, nullptr, 0, origin);
  std::map<Mark*, std::shared_ptr<Mark>> marks;
  for (const Step& step : graph.steps) {
    Stream* stream = step.stream == graph.origin ? stream_of(origin) : branch_for(step.stream);
    if (step.node) enqueue(stream, step.node());
    if (step.waits_for) wait_on_stream(stream, marks.at(step.waits_for.get()));
    if (step.reaches) marks[step.reaches.get()] = record(stream);
  }
  return context_error();
}

// What a graph keeps alive is never released here.

cudaError_t cudaUserObjectCreate(cudaUserObject_t* object, void* pointer, cudaHostFn_t, unsigned,
                                 unsigned) {
  *object = static_cast<cudaUserObject_t>(pointer);
  return cudaSuccess;
}

cudaError_t cudaGraphRetainUserObject(cudaGraph_t, cudaUserObject_t, unsigned, unsigned) {
  return cudaSuccess;
}

cudaError_t cudaUserObjectRelease(cudaUserObject_t, unsigned) { return cudaSuccess; }
}
