#include "kernel.h"

#include <c10/util/BFloat16.h>
#include <c10/util/Half.h>
#include <unistd.h>

#include <algorithm>
#include <cstring>
#include <filesystem>
#include <fstream>
#include <optional>

#include "graph.h"
#include "switches.h"

namespace fakegpu {
namespace {

using Clock = std::chrono::steady_clock;

// A send of up to this size ends before its receive begins, because it fits into the connection's
// buffer (NCCL_BUFFSIZE). The real buffer is larger, and so would hide more deadlocks.
constexpr long kEagerBytes = 1 << 16;

// One transfer in flight. Its data passes through a file.
class Message {
 public:
  Message(Communicator& communicator, const Transfer& transfer)
      : communicator_(communicator), transfer_(transfer) {
    const int from = is_send() ? communicator.rank : transfer.peer;
    const int to = is_send() ? transfer.peer : communicator.rank;
    const std::string pair = std::to_string(from) + "-" + std::to_string(to);
    connection_ = (transfer.kind == Transfer::kCollective ? "ring-" : "p2p-") + pair;
    path_ = communicator.folder + "/" + pair + "-";
  }

  // A graph does this at each of its launches.
  void take_number() {
    auto& counts = is_send() ? communicator_.sent : communicator_.received;
    path_ += std::to_string(counts[transfer_.peer]++);
  }

  // The names of this rank's end of the connection, and of the peer's.
  std::pair<std::string, std::string> ends() const {
    const std::string sender = connection_ + "-sender", receiver = connection_ + "-receiver";
    return is_send() ? std::pair(sender, receiver) : std::pair(receiver, sender);
  }

  // Returns whether it is complete.
  bool advance() {
    if (stage_ == Stage::kDone || stage_ == Stage::kFailed) return stage_ == Stage::kDone;
    if (is_path_dead(communicator_.pids[transfer_.peer])) {
      retry();
    } else {
      dead_since_.reset();
      is_send() ? send() : receive();
    }
    return stage_ == Stage::kDone;
  }

  // An aborted kernel leaves its loops and goes on, so its output holds whatever was in the
  // connection's buffer (device/prims_simple.h, checkAbort). By default these bytes are NaNs.
  void abandon() {
    if (is_send() || stage_ == Stage::kDone) return;
    memset(transfer_.data, setting("GARBAGE", 0xff), transfer_.bytes);
  }

 private:
  enum class Stage { kWaiting, kSent, kDone, kFailed };

  bool is_send() const { return transfer_.direction == Transfer::kSend; }

  void send() {
    if (stage_ == Stage::kWaiting) publish(path_, transfer_.data, transfer_.bytes);
    const bool is_eager = transfer_.bytes <= size_t(setting("EAGER_BYTES", kEagerBytes));
    stage_ = is_eager || !exists(path_) ? Stage::kDone : Stage::kSent;
  }

  void receive() {
    std::error_code is_absent;
    const size_t bytes = std::filesystem::file_size(path_, is_absent);
    if (is_absent) return;
    if (const auto rate = path_rate(communicator_.pids[transfer_.peer])) {
      sent_at_ = sent_at_.value_or(Clock::now());
      if (Clock::now() - *sent_at_ < std::chrono::duration<double>(double(bytes) / *rate)) return;
    }
    if (bytes != transfer_.bytes) {
      violation("the ranks' calls do not match: " + std::to_string(bytes) +
                " bytes were sent, and " + std::to_string(transfer_.bytes) + " expected");
    }
    std::ifstream(path_, std::ios::binary).read(transfer_.data, transfer_.bytes);
    unlink(path_.c_str());
    stage_ = Stage::kDone;
  }

  // InfiniBand retries for a while (NCCL_IB_TIMEOUT, NCCL_IB_RETRY_CNT). Then the proxy thread
  // notes an error, but the kernel spins on (transport/net_ib/p2p.cc; proxy.cc). Both ends may see
  // it, because a receiver also writes to its sender.
  void retry() {
    dead_since_ = dead_since_.value_or(Clock::now());
    if (Clock::now() - *dead_since_ < std::chrono::milliseconds(setting("RETRY_MS"))) return;
    communicator_.state = ncclRemoteError;
    stage_ = Stage::kFailed;
  }

  Communicator& communicator_;
  Transfer transfer_;
  std::string connection_, path_;
  Stage stage_ = Stage::kWaiting;
  std::optional<Clock::time_point> dead_since_, sent_at_;
};

void run_on_device(const Kernel& kernel, std::vector<Message>& messages) {
  Communicator& communicator = *kernel.communicator;
  auto advance_all = [&] {
    return std::ranges::count_if(messages, [](Message& each) { return !each.advance(); }) == 0;
  };
  if (communicator.is_aborted || !communicator.spin_until(advance_all)) {
    for (Message& message : messages) message.abandon();
  }
  for (const auto& reduction : kernel.reductions) reduction();
  communicator.kernels--;
}

// Each partial result is rounded to the elements' own type, and an average of floats divides
// before it adds (device/reduce_kernel.h; enqueue.cc, hostToDevRedOp).
template <class T>
void reduce_as(const Reduction& reduction, const T* parts, size_t count,
               const std::vector<int>& order, T* result) {
  const bool divides_last = reduction.op == ncclAvg && std::is_integral_v<T>;
  const bool divides_first = reduction.op == ncclAvg && !std::is_integral_v<T>;
  const T factor = divides_first ? 1.0 / order.size() : reduction.factor;
  for (size_t i = 0; i < count; i++) {
    T total = T(parts[order[0] * count + i] * factor);
    for (size_t next = 1; next < order.size(); next++) {
      const T part = T(parts[order[next] * count + i] * factor);
      total = reduction.op == ncclMax    ? std::max(total, part)
              : reduction.op == ncclMin  ? std::min(total, part)
              : reduction.op == ncclProd ? T(total * part)
                                         : T(total + part);
    }
    result[i] = divides_last ? T(total / T(order.size())) : total;
  }
}

// Calls `function` with a value of the type that `type` stands for.
auto with_type(ncclDataType_t type, auto function) {
  switch (type) {
    case ncclInt8:
      return function(int8_t());
    case ncclInt32:
      return function(int32_t());
    case ncclUint32:
      return function(uint32_t());
    case ncclInt64:
      return function(int64_t());
    case ncclUint64:
      return function(uint64_t());
    case ncclFloat16:
      return function(c10::Half());
    case ncclBfloat16:
      return function(c10::BFloat16());
    case ncclFloat32:
      return function(float());
    case ncclFloat64:
      return function(double());
    default:
      return function(uint8_t());
  }
}

}  // namespace

ncclResult_t launch(Kernel kernel) {
  Communicator& communicator = *kernel.communicator;
  if (is_dry()) return communicator.run([] { return ncclSuccess; });
  return communicator.run([&communicator, kernel]() mutable {
    std::vector<Message> messages;
    std::vector<std::pair<std::string, std::string>> ends;
    for (const Transfer& transfer : kernel.transfers) {
      const Message& message = messages.emplace_back(communicator, transfer);
      // A rank's send to itself needs no connection (enqueue.cc, p2pTaskAppend).
      if (transfer.kind == Transfer::kCollective || transfer.peer != communicator.rank) {
        ends.push_back(message.ends());
      }
    }
    if (ncclResult_t error = communicator.connect(ends)) return error;
    const Node node = [kernel, messages] {
      std::vector<Message> numbered = messages;
      for (Message& message : numbered) message.take_number();
      kernel.communicator->kernels++;
      return [kernel, numbered]() mutable { run_on_device(kernel, numbered); };
    };
    if (!capture(kernel.stream, node)) enqueue(kernel.stream, node());
    return ncclSuccess;
  });
}

size_t bytes_of(ncclDataType_t type) {
  return with_type(type, [](auto value) { return sizeof value; });
}

void reduce(const Reduction& reduction, const char* parts, size_t count,
            const std::vector<int>& order, char* result) {
  with_type(reduction.type, [&]<class T>(T) {
    reduce_as(reduction, reinterpret_cast<const T*>(parts), count, order,
              reinterpret_cast<T*>(result));
  });
}

}  // namespace fakegpu
