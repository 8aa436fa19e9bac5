// Gives PyTorch's CUDA operators an effect.
//
// The real operator runs first, with its checks and its allocations, but its kernels do nothing.
// The CPU's operator is then queued on the same stream, over the same addresses. Nothing keeps that
// memory alive, so a missing event or `record_stream` reads wrong bytes, as it would on a GPU.

#include <ATen/CPUGeneratorImpl.h>
#include <ATen/Context.h>
#include <ATen/core/dispatch/Dispatcher.h>
#include <ATen/ops/empty.h>
#include <ATen/ops/from_blob.h>
#include <c10/util/ScopeExit.h>
#include <c10/util/accumulate.h>
#include <torch/library.h>

#include <atomic>
#include <set>

#include "device.h"
#include "graph.h"
#include "switches.h"

namespace {

using c10::IValue;
using Stack = torch::jit::Stack;

// These launch no kernel, or only a copy, which the fake runtime carries out itself.
const std::set<std::string> kUntouched = {
    "_local_scalar_dense", "_reshape_alias", "as_strided", "empty", "empty_strided",
    "record_stream",       "resize_",        "set_",       "view"};
// The shape of these operators' results depends on the data, so they wait for the device.
const std::set<std::string> kSynchronous = {"_unique2", "bincount", "equal", "masked_select",
                                            "nonzero"};

// A GPU computes these in float32 whatever their inputs' type, and keeps their statistics so
// (ATen/native/cuda/layer_norm_kernel.cu).
const std::set<std::string> kNorms = {"aten::_fused_rms_norm", "aten::_fused_rms_norm_backward",
                                      "aten::native_layer_norm",
                                      "aten::native_layer_norm_backward"};

// The same memory, seen as CPU tensors.
IValue on_cpu(const IValue& value, bool is_written) {
  if (value.isDevice()) return c10::Device(c10::kCPU);
  if (value.isList()) {
    c10::impl::GenericList list(value.toList().elementType());
    for (const IValue& item : value.toListRef()) list.push_back(on_cpu(item, is_written));
    return list;
  }
  if (!value.isTensor() || !value.toTensor().defined()) return value;
  const at::Tensor& tensor = value.toTensor();
  if (tensor.is_cpu() && tensor.unsafeGetTensorImpl()->is_wrapped_number()) return value;
  // A kernel gets a pageable input by value, at its launch.
  if (tensor.is_cpu() && !is_written && !tensor.is_pinned()) return tensor.clone();
  const auto options = at::TensorOptions().dtype(tensor.dtype()).device(at::kCPU);
  if (tensor.numel() == 0) return at::empty(tensor.sizes(), options);
  void* data = const_cast<void*>(tensor.const_data_ptr());
  return at::from_blob(data, tensor.sizes(), tensor.strides(), options);
}

Stack arguments_on_cpu(const c10::FunctionSchema& schema, const Stack& arguments) {
  Stack translated;
  for (size_t i = 0; i < arguments.size(); i++) {
    translated.push_back(on_cpu(arguments[i], schema.arguments()[i].alias_info()));
  }
  return translated;
}

// Copies a CPU operator's result to where the CUDA operator has allocated its own.
void copy_result(const IValue& to, const IValue& from) {
  if (to.isList()) {
    for (size_t i = 0; i < to.toListRef().size(); i++) {
      copy_result(to.toListRef()[i], from.toListRef()[i]);
    }
  } else if (to.isTensor() && to.toTensor().defined() && from.toTensor().defined() &&
             to.toTensor().numel() == from.toTensor().numel()) {
    to.toTensor().copy_(from.toTensor().reshape(to.toTensor().sizes()));
  }
}

// Gives a CPU generator whose numbers follow from the state of the GPU's generator. For a graph
// that is its state at each launch (ATen/cuda/CUDAGeneratorImpl.h). Unlike on a GPU, the numbers
// then differ from those of the same operator outside a graph.
std::function<at::Generator()> generator_on_cpu(const IValue& given, c10::Device device,
                                                bool is_captured) {
  static std::atomic<uint64_t> captured_draws;
  at::Generator gpu =
      given.isNone() ? at::globalContext().defaultGenerator(device) : given.toGenerator();
  if (is_captured) gpu = gpu.graphsafe_get_state();
  return [gpu, draw = is_captured ? ++captured_draws : 0] {
    const uint64_t seed = gpu.current_seed() * 1000003 + gpu.get_offset() + draw * 7919;
    return at::detail::createCPUGenerator(seed);
  };
}

// A GPU's `native_dropout` draws from that GPU's generator (ATen/native/cuda/Dropout.cu), but has
// no argument for one. The CPU's would draw from the CPU's own, whenever the stream got there.
void drop_out(const Stack& inputs, const Stack& results, const at::Generator& generator) {
  const double kept = 1 - inputs[1].toDouble();
  const at::Tensor mask = results[1].toTensor().bernoulli_(kept, generator);
  results[0].toTensor().copy_(inputs[0].toTensor().mul(mask).mul_(kept ? 1 / kept : 0));
}

// `_fused_rms_norm_backward`, which the CPU lacks.
Stack rms_norm_gradients(const Stack& inputs) {
  const auto width = c10::multiply_integers(inputs[2].toIntVector());
  const at::Tensor of_output = inputs[0].toTensor().reshape({-1, width});
  const at::Tensor scale = inputs[3].toTensor().reshape({-1, 1});
  const at::Tensor normed = inputs[1].toTensor().reshape({-1, width}).mul(scale);
  const at::Tensor weight = inputs[4].toOptional<at::Tensor>().value_or(at::Tensor());
  const at::Tensor of_normed = weight.defined() ? of_output.mul(weight.flatten()) : of_output;
  const at::Tensor along = normed.mul(of_normed.mul(normed).mean(1, true));
  return {of_normed.sub(along).mul(scale), of_output.mul(normed).sum(0)};
}

void run_on_cpu(const c10::OperatorHandle& op, Stack stack, const Stack& results) {
  try {
    if (kNorms.count(op.schema().name())) {
      for (IValue& each : stack) {
        if (each.isTensor() && each.toTensor().defined()) each = each.toTensor().to(at::kFloat);
      }
    }
    if (op.schema().name() == "aten::_fused_rms_norm_backward") {
      stack = rms_norm_gradients(stack);
    } else {
      op.callBoxed(stack);
    }
    for (size_t i = 0; i < results.size(); i++) copy_result(results[i], stack[i]);
  } catch (const c10::Error& error) {
    // What the CPU checks in the data, such as an index, a GPU checks with an assert in the kernel.
    fakegpu::note("KERNEL FAILED: " + op.schema().name() + ": " + error.what_without_backtrace());
    fakegpu::ruin_context(cudaErrorAssert);
  }
}

class Queued : public c10::OperatorKernel {
 public:
  explicit Queued(c10::SafeKernelFunction real) : real_(std::move(real)) {}

  void operator()(const c10::OperatorHandle& op, c10::DispatchKeySet keys, Stack* stack) {
    fakegpu::Caller& me = fakegpu::caller();
    // The outermost operator's emulation covers those that it calls.
    if (me.launches_before_operator >= 0) return real_.callBoxed(op, keys, stack);

    const auto& schema = op.schema();
    const Stack arguments(stack->end() - schema.arguments().size(), stack->end());
    const long launches = me.launches, synchronizations = me.synchronizations;
    me.launches_before_operator = launches;
    const auto leave = c10::make_scope_exit([&] { me.launches_before_operator = -1; });
    real_.callBoxed(op, keys, stack);
    if (me.launches == launches) return;

    at::AutoDispatchBelowADInplaceOrView below_autograd;
    const Stack inputs = arguments_on_cpu(schema, arguments);
    Stack results;
    const auto returned = stack->end() - schema.returns().size();
    for (size_t i = 0; i < schema.returns().size(); i++) {
      const bool is_an_argument = schema.returns()[i].alias_info();
      results.push_back(is_an_argument ? IValue() : on_cpu(returned[i], true));
    }
    const bool is_captured = fakegpu::is_capturing(me.stream);
    fakegpu::Node node = [=] { return [=] { run_on_cpu(op, inputs, results); }; };
    if (auto index = schema.argumentIndexWithName("generator")) {
      const c10::Device device = stack->back().toTensor().device();
      node = [=, generator = generator_on_cpu(arguments[*index], device, is_captured)] {
        Stack seeded = inputs;
        seeded[*index] = generator();
        return [=] { run_on_cpu(op, seeded, results); };
      };
    } else if (schema.name() == "aten::native_dropout" &&
               inputs[2].toOptional<bool>().value_or(true)) {
      const c10::Device device = arguments[0].toTensor().device();
      node = [=, generator = generator_on_cpu(IValue(), device, is_captured)] {
        return [=, seeded = generator()] { drop_out(inputs, results, seeded); };
      };
    }
    if (!fakegpu::capture(me.stream, node)) fakegpu::enqueue(me.stream, node());
    if (me.synchronizations != synchronizations) fakegpu::synchronize(me.stream);
  }

 private:
  c10::SafeKernelFunction real_;
};

void run_synchronously(const c10::OperatorHandle& op, Stack* stack) {
  const Stack arguments = torch::jit::pop(*stack, op.schema().arguments().size());
  const c10::Device device = arguments[0].toTensor().device();
  at::empty({1}, at::TensorOptions().device(device)).cpu();  // This waits for the current stream.
  Stack results = arguments_on_cpu(op.schema(), arguments);
  op.callBoxed(results);
  for (const IValue& result : results) {
    stack->push_back(result.isTensor() ? result.toTensor().contiguous().to(device) : result);
  }
}

}  // namespace

extern "C" void fakegpu_install() {
  constexpr auto kCuda = c10::DispatchKey::CUDA;
  auto* library = new torch::Library(torch::Library::IMPL, "aten", kCuda, __FILE__, __LINE__);
  auto& dispatcher = c10::Dispatcher::singleton();
  for (const auto& name : dispatcher.getAllOpNames()) {
    const auto op = dispatcher.findSchema(name);
    if (!op || name.getNamespace() != "aten") continue;
    const std::string base = name.name.substr(strlen("aten::")), full = c10::toString(name);
    // `copy_` chooses its device's kernel by itself, below the dispatcher.
    const bool has_cuda_kernel = op->hasKernelForDispatchKey(kCuda) || full == "aten::copy_";
    if (!has_cuda_kernel || kUntouched.count(base)) continue;
    if (kSynchronous.count(base) && name.overload_name.empty()) {
      library->impl(full.c_str(), torch::CppFunction::makeFromBoxedFunction<run_synchronously>());
    } else {
      auto queued = std::make_unique<Queued>(op->getComputedKernelForDispatchKey(kCuda));
      library->impl(full.c_str(), torch::CppFunction::makeFromBoxedFunctor(std::move(queued)));
    }
  }
  // A stream must not run an operator while PyTorch's static objects are being destroyed.
  atexit(fakegpu::power_off);
}
