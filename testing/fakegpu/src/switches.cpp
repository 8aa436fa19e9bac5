#include "switches.h"

#include <dlfcn.h>
#include <pthread.h>
#include <unistd.h>

#include <atomic>
#include <chrono>
#include <cstdio>
#include <filesystem>
#include <fstream>
#include <map>
#include <mutex>

namespace fakegpu {
namespace {

using Clock = std::chrono::steady_clock;

// Every kernel asks for faults, so the folder is read only this often.
constexpr auto kFaultsStaleAfter = std::chrono::milliseconds(5);

std::atomic<long> violation_count;

// `setenv` may free the array that `getenv` is reading. A real device reads no variables, so the
// model's own reads must not add that danger to a process.
std::mutex environment_mutex;
[[maybe_unused]] const int held_during_fork =
    pthread_atfork([] { environment_mutex.lock(); }, [] { environment_mutex.unlock(); },
                   [] { environment_mutex.unlock(); });

// glibc never frees a value, so the result stays valid.
const char* variable(const std::string& name) {
  std::lock_guard lock(environment_mutex);
  return getenv(name.c_str());
}

std::optional<long> fault_file(const std::string& name, long otherwise) {
  // Never destroyed, because the streams' threads outlive `main`.
  static auto& mutex = *new std::mutex;
  static auto& files = *new std::map<std::string, std::optional<long>>;
  static Clock::time_point read_at;

  const char* folder = variable("FAKEGPU_FAULTS");
  if (!folder) return std::nullopt;
  std::lock_guard lock(mutex);
  if (Clock::now() - read_at > kFaultsStaleAfter) {
    files.clear();
    std::error_code ignored;
    for (const auto& file : std::filesystem::directory_iterator(folder, ignored)) {
      auto& number = files[file.path().filename()];
      if (long value; file.is_regular_file(ignored) && std::ifstream(file.path()) >> value) {
        number = value;
      }
    }
    read_at = Clock::now();
  }
  auto found = files.find(name);
  if (found == files.end()) return std::nullopt;
  return found->second.value_or(otherwise);
}

}  // namespace

long setting(const char* name, long otherwise) {
  const char* value = variable(std::string("FAKEGPU_") + name);
  return value ? atol(value) : otherwise;
}

bool is_dry() {
  static const bool dry = setting("DRY");
  return dry;
}

std::optional<long> fault(const std::string& kind, long otherwise) {
  return fault_file(kind + "-" + std::to_string(getpid()), otherwise);
}

bool is_path_dead(int peer_pid) {
  if (peer_pid == getpid()) return false;
  const std::string ours = std::to_string(getpid()), theirs = std::to_string(peer_pid);
  for (const auto& name : {"nic-" + ours, "nic-" + theirs, "path-" + ours + "-" + theirs,
                           "path-" + theirs + "-" + ours}) {
    if (fault_file(name, 0)) return true;
  }
  return false;
}

std::optional<long> path_rate(int peer_pid) {
  if (peer_pid == getpid()) return std::nullopt;
  const auto ours = fault("nic-slow", 100'000);
  const auto theirs = fault_file("nic-slow-" + std::to_string(peer_pid), 100'000);
  return ours && (!theirs || *ours < *theirs) ? ours : theirs;
}

void note(const std::string& text) { fprintf(stderr, "[fakegpu %d] %s\n", getpid(), text.c_str()); }

void violation(const std::string& text) {
  violation_count++;
  note("CONTRACT: " + text);
}

long violations() { return violation_count; }

}  // namespace fakegpu

extern "C" int setenv(const char* name, const char* value, int overwrite) noexcept {
  static const auto next = reinterpret_cast<decltype(&setenv)>(dlsym(RTLD_NEXT, "setenv"));
  std::lock_guard lock(fakegpu::environment_mutex);
  return next(name, value, overwrite);
}
